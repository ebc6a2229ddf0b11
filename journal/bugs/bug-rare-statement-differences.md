# Three small differences from MySQL

**Found by** models that tested clients and sessions.

| Case | Cause | Now, as in MySQL 8.4 |
|---|---|---|
| A query that ends in a NUL byte got error 1064 | The lexer saw the byte | `StatementResolver` removes one such byte |
| A successful `COM_STMT_PREPARE` kept the warnings | Only a failed one recorded a result | It clears them, except for `SHOW WARNINGS` and `SELECT @@warning_count`, which would be useless then |
| After `BEGIN; SHOW TABLES`, the first read saw later commits | Only user tables opened the snapshot | A read of the data dictionary that follows `BEGIN` opens it |

Their tests in `RareStatementTest` and `PreparationTest` failed without the fixes.

**Open.** A metadata query takes no snapshot under `autocommit = 0` without `BEGIN`, or after a write. Both were left out by reasoning. In the first case, each idle
connection that has inspected the schema would delay a switchover, and get error 1213 after a failover. In the second, `SHOW` could report the rollback
by a schema change, and clients ignore its errors. `takesSnapshotAtMetadataQueryThatDoesNotFollowBegin` is the expected failure.

**Regression.** A model that tested the fix found that a metadata query with `WHERE 1 = 0`, `LIMIT 0` or `HAVING 0`, or of `keywords`, took the snapshot too.
`DictionaryReads.hasReadRows` excludes them (`takesNoSnapshotAtMetadataQueryThatReadsNoRow`). As before the fix, no snapshot is taken by a later metadata query
of that transaction, or by one with a true condition that has no column.
