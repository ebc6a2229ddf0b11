# A dropped table stays locked

Fixed. A model that tested the core found it: `dropped-table-stays-locked`.

After `LOCK TABLES staging WRITE; DROP TABLE staging`, another session's new table of that name was locked, and the former holder got 1100 for every other table.

**Cause.** Nothing removed the lock, and it fell back to the name, which is meant for `TRUNCATE`.

**Fix.** After each DDL statement of the holder, `SessionLocks.releaseDroppedTables` binds each lock to its present table or releases it. The last one ends `LOCK TABLES`, as in MySQL.

**Test.** `TableLockTest.releasesLockOfDroppedTable`.
