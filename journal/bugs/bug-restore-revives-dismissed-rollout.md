# The restore of one group restarted a halted rollout in the others

**Found by** a model that tested the operator's tools.

**Symptom.** A rollout halted because g2 rolled back, and was dismissed. When g2 was restored from a backup with the unfinished migration, g3 started and dropped a column, without a command.

**Cause.** The halt is derived from g2's outcome, which the comparison with the restored group replaced by a paused task.

**Fix.** When a restore ends a halt, every pending task is paused in the same update.

**Test.** `RolloutServiceTest.startsNoPendingGroupWhenRestoreUndoesHaltingRollback`, which fails without the fix.
