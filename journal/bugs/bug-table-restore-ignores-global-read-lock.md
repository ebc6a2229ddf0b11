# A table restore committed under the global read lock

**Found by** a model that tested the operator's tools: `table-restore-ignores-global-read-lock`.

**Symptom.** A `mysqldump --lock-all-tables` had a table that was newer than its GTID position, and a replica that was seeded from it stopped with 1050.

**Cause.** `TableLoader` committed its entries without the write gate.

**Fix.** Each entry is committed under a hold of the staging table, which waits for the sessions' locks. After 50 s the restore fails, naming the lock, and can be repeated.

**Test.** `ArchiveFaultIT.restoresATableOnlyAfterTheGlobalReadLockHasEnded` failed without the fix.
