# After a failover, the mariadb client committed half of a transaction

A model that tested the router ran `BEGIN; UPDATE; USE shop; UPDATE; COMMIT` in the `mariadb` client and killed the primary
before `USE`. The client exited with 0, and only the second `UPDATE` was stored.

The node reported a lost transaction once, to whichever statement came next. For `USE` the client first sends
`SELECT DATABASE()` and ignores its error, so the second `UPDATE` ran in autocommit mode.

`LostTransaction` now keeps the loss pending until `ROLLBACK`, or until a statement that would continue or commit the
transaction has failed with 1213. It classifies the parsed statement, so `/*! ROLLBACK */` counts too. Other statements
fail only if they are the first ([with exceptions](bug-failover-leaves-row-limit.md)), which keeps the documented 1213 of the next statement, and the status flags show an open
transaction meanwhile. The cost: a client that gets 1213 for a statement without a table, and retries without `ROLLBACK`,
gets a second 1213. Failing every statement until `ROLLBACK` was rejected, because it blocks such a client forever.

`RelaySessionTest.reportsLostTransactionAgainToFirstStatementThatDependsOnIt` failed without the fix for all 8 statements.
