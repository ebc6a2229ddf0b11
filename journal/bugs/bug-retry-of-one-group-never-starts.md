# `retry --groups` never started while another group was rolled back

**Found.** A model that tested rollouts and the operator's commands retried one of two groups that had rolled back. The group
stayed queued, and `--wait` never returned.

**Cause.** Any rolled-back group stopped all admission. `--wait` recomputed the state from the selected groups, and so missed the
halt.

**Fix.** The rollout records the retried groups, which start until the next rollback; groups that never started stay halted.
`--wait` ends with exit code 1 once every selected group has ended, awaits `complete` or is halted. A postponed rollout with a
ready and a rolled-back group used to exit with 0.

**Test.** `RolloutServiceTest.startsOnlyRetriedGroupWhileAnotherIsRolledBack`, `haltsRetriedGroupsAfterAnotherRollback` and
`awaitsOperatorWithReadyRolledBackAndPendingGroups`.
The first failed without the fix.
