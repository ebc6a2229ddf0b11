# A restore by 6b45cd6 did not pause a pending rollout

**Found by** a model that tested the operator's tools.

**Symptom.** `DROP note` was pending for a group that still ran 6b45cd6, behind a canary. That release restored the group, and the column was then dropped without `resume`.

**Cause.** A task paused if the restore followed the submission, and read that time from the epoch range. 6b45cd6 starts a restored group in the next range, which reads as 2026-01-01.
A host whose clock is behind had the same effect.

**Fix.** A task gets its group's restore id at the submission, and pauses at any change. For a group without a primary, that is the last id that a coordinator has stored in the coordinator group.
An outdated stored id can only cause a needless pause, because ids are random.

**Rejected by reasoning.** Pausing for every restore without a time would pause each later rollout of that group too. Taking the id at the first comparison misses a group that is down from before
the submission, which is the usual reason for a restore.

**Tests.** `RolloutServiceTest.pausesPendingTaskOfGroupRestoredByEarlierRelease`, formerly an expected failure, and `comparesGroupThatIsUnavailableAtSubmissionWithItsSavedRestoreId`.
`runsEarlierRolloutFirstInRestoredGroup` expressed "submitted after the restore" by the clock alone, and now runs the steps in that order.
