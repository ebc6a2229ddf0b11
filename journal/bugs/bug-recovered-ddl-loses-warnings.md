# Recovered DDL lost its warnings, and a recovered DROP DATABASE kept the current database

Two models, one testing the router and one checking histories, lost the response of committed DDL. After the router's retry
`SHOW WARNINGS` was empty, and `DATABASE()` still named the dropped database.

`DdlExecutor` built its own session result without the details of the response. The current database was cleared only
after the commit, by the node that had run the statement.

DDL now uses the same session result as other writes. Its details end with a flag if the statement drops the session's
current database, which stays right if another session creates that database again. Nodes store details as opaque bytes and
older ones ignore the flag, so no new group version is needed. At group version 1 results have no details.

`RelaySessionTest.recoversWarningsAndDatabaseOfCommittedDdl` failed without the fix for `DROP TABLE IF EXISTS` and `DROP DATABASE`.
