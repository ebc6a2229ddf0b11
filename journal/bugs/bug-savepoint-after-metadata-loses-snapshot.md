# `ROLLBACK TO` released the snapshot and locks after a metadata query

A model that tested [the fix for initial savepoints](bug-savepoint-begins-transaction.md) found it. No release has it.

After `BEGIN; SHOW TABLES; SAVEPOINT a`, a rollback to `a` released the snapshot and the row locks. MySQL keeps them, because its data dictionary consists of InnoDB tables.
Only statements on user tables counted as the transaction's first table.

`DictionaryReads` now recognizes the `SHOW`, `DESCRIBE`, `EXPLAIN` and `information_schema` statements that open an InnoDB table in MySQL 8.4. The cost is that `SHOW` is tokenized once more.

Seven cases of `SavepointTest.treatsDataDictionaryAsTable` failed without the fix.
