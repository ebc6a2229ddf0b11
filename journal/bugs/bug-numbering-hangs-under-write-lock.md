# Adding an AUTO_INCREMENT column under the session's own write lock never returned

**Found by** a model that tested migrations.

**Cause.** The node's numbering transactions waited for the session's `LOCK TABLES ... WRITE`, and the session for the migration.

**Fix.** While its holder's `ALTER TABLE` runs, [a lock admits](bug-ddl-ignores-write-lock.md) the cut-overs and the node's own transactions on that table.

**Test.** `AlterLockIT.runsEarlierMigrationAndNumberingForHolderOfWriteLock`, which times out at 6b45cd6.
