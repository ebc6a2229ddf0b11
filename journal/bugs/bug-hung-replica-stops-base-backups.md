# One replica's hanging mount stopped all base backups

**Found by** a model that tested the archive: `recovery/hung-replica-stops-base-backups`.

**Symptom.** No base backup followed, even at a new location, and nothing reported it.

**Cause.** The replica answered every poll with "running" while its job was blocked, and the primary polled without a limit.

**Fix.** After 60 s without progress, `BackupJobs` answers with an error, so the primary asks the next replica, or alerts. A deadline for the whole backup was rejected,
because a large one takes hours. A replica of 0.3.0 still answers as before.

**Test.** `BackupJobsTest`.
