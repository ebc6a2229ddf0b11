# After a multi-statement query, the error of an idle session had a stale sequence id

A model that tested the fix for sequence ids ran `SELECT 1; SELECT 2` through a router and let `wait_timeout` expire.
PyMySQL raised "Packet sequence number wrong" instead of error 1317. No release had this bug.

The router advanced the sequence id of the reply after each statement, and nothing reset it at the end of the command.
`ClientConnection.finishCommand` now does.

`ClientConnectionTest.numbersErrorOfIdleConnectionAsFirstReply` failed without the fix.
