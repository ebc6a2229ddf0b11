# A primary whose clock was ahead deleted the archive's history

**Found by** a model that tested the archive's fixes: `clock-ahead-prunes-retention`.

**Symptom.** Within seconds, a primary that was 8 days ahead deleted everything before the newest base backup.

**Cause.** The cutoff was its clock minus the retention.

**Fix.** `RetentionClock` adds up the gaps between the archive's own times, each counted as at most one backup interval and a minute. A jump therefore costs up to that much of the retention.
Keeping a minimum number of bases was rejected: backups that take longer than their interval would extend the retention.

**Test.** `ArchiveTest.countsAJumpOfTheClockAsOneBackupInterval`.
