# A revert skipped a group whose earlier revert was reverted

**Found by** a model that tested release 0.2.0.

**Symptom.** After `revert p --groups g1` and `revert p-revert`, `revert p` changed only g2. With one group it changed nothing.

**Cause.** A migration has one revert id, and a group runs each id once.

**Fix.** The coordinator and the primary refuse before any change. `RevertChain` finds the migration that has applied the change again, and the error names the command for each set of groups.

**Rejected by reasoning.** Two forms of a target layout for each group.

- A task with its own migration id, such as `p-revert-revert-revert` in the rollout `p-revert`. An operator can create a rollout with that id too, and the two would compete for one fence.
- Running `p-revert` again as a new attempt. That replaces a completed record, and `p-revert-revert` is then undone without a revert of its own, which every command would have to handle.

Neither would by itself fix [the second revert in a restored group](bug-second-revert-after-restore.md), which has no record to invert.

**Tests.** `RolloutServiceTest.refusesRevertThatWouldSkipGroupWhoseRevertWasReverted`, `MigrationValuesIT.raisesCounterAgainInRevertOfRevert`.
