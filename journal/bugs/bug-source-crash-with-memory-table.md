# A restart of the source stopped an import if another database had a MEMORY table

**Found by** a model that tested the import.

**Cause.** MySQL logs a `TRUNCATE` when it first opens such a table, with the default database of the session that does so. `BinlogDecoder` took every
statement under the imported default database for DDL on it.

**Fix.** A `TRUNCATE` in the server's qualified form is judged by the database that it names.

**Test.** `ReplicaSourceIT.continuesWhenRestartedSourceEmptiesMemoryTableOfAnotherDatabase`, which fails at 6b45cd6.
