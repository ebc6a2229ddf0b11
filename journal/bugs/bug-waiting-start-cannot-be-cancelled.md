# A metadata change that waited for a table lock was invisible and could not be cancelled

**Found by** a model that tested the fix of [write locks](bug-ddl-ignores-write-lock.md). 6b45cd6 has it under a `READ` lock.

**Symptom.** `migration start` timed out, `cancel` found no migration, and the column was dropped at `UNLOCK TABLES`. A rollout left one waiting thread every 3 s.

**Cause.** Such a change is one entry with its cut-over, and that entry waited for its hold without a limit.

**Fix.** If the hold has not drained after 500 ms, the migration is submitted without a plan. It is then queued, listed and controlled like any other.

**Test.** `AlterLockIT.cancelsMetadataChangeThatWaitsForTableLock`, which fails without the fix.
