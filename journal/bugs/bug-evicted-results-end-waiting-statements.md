# After 50,000 short connections, a failover ended waiting statements and split a transaction

A model that tested clients let 52,000 connections commit while routed statements waited, and then killed the primary. An
`ALTER TABLE` got 1180. An `UPDATE` in a transaction got 1180 on a connection that stayed open in autocommit mode, so the
client's retry committed half of the transaction.

A session without a result got 1180 whenever a newer result had been evicted, also for statements that never have one. The
node then forgot the lost transaction, and sent the error as an ordinary response.

A retry now looks for its migration first. Otherwise the parsed statement decides: only DDL, an autocommit write and a
statement that commits the open transaction have an unknown outcome. Others run again, or get 1213 for their transaction.
The 1180 always closes the connection, as the manual says.

`RelaySessionTest.retriesStatementsThatCannotHaveCommittedAfterResultsHaveExpired` failed without the fix, and so did
`reportsUnknownOutcomeAfterResultHasExpired`, which now also requires the end of the session.
