# Another session's DDL or cut-over took effect under LOCK TABLES WRITE

**Found by** a model that checked recorded client histories.

**Symptom.** A table was dropped, truncated or cut over between another session's `LOCK TABLES ... WRITE` and `UNLOCK TABLES`.

**Cause.** `HoldKind` let every layout change pass every write lock, so that the holder could alter its own table.

**Fix.** Every lock delays a layout change. The holds of `DROP`, `TRUNCATE` and `RENAME` pass only their own session's locks, and no lock begins
between their check and their entry ([schema lock](bug-truncate-and-drop-hit-renamed-table.md)). While the holder's `ALTER TABLE` runs, its lock
admits the migrations of that table. An owner on the cut-over's hold would not do: the holder's migration can be queued behind another one,
which would then wait for the lock forever.

**Tests.** `ConcurrentDdlTest.delaysCutOverUntilWriteLockIsReleased` and `waitsForLockThatBeganDuringItsWaitWithoutHoldingWrites`, which fail
at 6b45cd6; `AlterLockIT.runsEarlierMigrationAndNumberingForHolderOfWriteLock`.
