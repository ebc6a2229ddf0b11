# A restore to before a reverted rollout held later rollouts back

**Found by** a model that tested the operator's tools, from the code.

**Symptom.** A rollout was completed and reverted, and one group was restored to a time before both. Every group had the old layout, but the revert was halted,
and later rollouts of the table waited until it was dismissed.

**Cause.** A migration that a restored group lacks counted as rolled back. For a revert, that means the new layout.

**Fix.** The revert stays completed if the group lacks the original migration too. The revert of a revert, which applies the change again, still counts as rolled back.

**Tests.** `RolloutServiceTest.runsLaterRolloutInGroupThatWasRestoredToBeforeRevertedOne` fails without the fix. `reportsRevertThatARestoreHasUndone` covers the unchanged cases. Neither uses real processes.
