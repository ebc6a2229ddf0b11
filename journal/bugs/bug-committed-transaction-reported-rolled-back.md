# A transaction that committed implicitly was reported as rolled back

A model that tested the router ran `BEGIN; UPDATE; LOCK TABLES`, and stopped a majority while the last statement waited.
`LOCK TABLES` got 1290 and the following `COMMIT` got 1213, although the `UPDATE` was committed.

The node answered a statement that a step-down had ended with a `Refusal`, which means "no effect", even after its implicit
commit. When the router's hold then expired, it dropped the request and still believed that the transaction was open.

The session now records an implicit commit, and `RelaySession` ends the stream instead of refusing. The router then retries
with a lookup of the commit, or reports 1180 and closes the connection. No message changed, so older routers do the same.

`RelaySessionTest.endsStreamWithoutRefusalAfterImplicitCommit` failed without the fix for `BEGIN`, `LOCK TABLES`,
`FLUSH TABLES WITH READ LOCK` and `CREATE TABLE`. `TestLog.endEpoch` became public for it.
