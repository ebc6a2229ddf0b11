# A restore by 6b45cd6 does not pause a pending rollout

**Open.** **Found by** a model that tested the operator's tools.

**Symptom.** `DROP note` was pending for a group that still ran 6b45cd6, behind a canary. That release restored the group, and the column was then dropped without `resume`.

**Cause.** `GroupTask.handleRestoreBeforeAdmission` pauses a task if the restore followed the submission, and reads that time from the epoch range.
6b45cd6 starts a restored group in the next range, which reads as 2026-01-01.

**Rejected by reasoning.** Pausing for every restore without a time would pause each later rollout of that group too.

**Not tried.** A task could store whether it has been compared with a primary, and pause at any later change of the restore id. That changes the stored rollout,
and still misses a group that is down from before the submission, which is the usual reason for a restore.

**Test.** `RolloutServiceTest.pausesPendingTaskOfGroupRestoredByEarlierRelease`, an expected failure.
