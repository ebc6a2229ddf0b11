# The router's error for a later statement of a query had a wrong sequence id

A model that checked histories of requests killed three nodes during the second statement of a multi-statement query.
PyMySQL raised "Packet sequence number wrong" instead of error 1180.

`ClientConnection.closeWithError` numbered the error after the last packet that it had read. That is wrong after the
responses of earlier statements, and also when the client has pipelined another packet.

The connection now keeps the sequence id of the running command's reply, and the router advances it after each statement.

`RouterConnectionResetIT.numbersUnknownOutcomeOfLaterStatementAfterEarlierResponse` and
`ClientConnectionTest.numbersErrorAfterRunningCommandAndNotAfterLaterPacket` failed without the fix.
