# After a restore of a group, two rollouts of one table waited for each other

**Found by** a model that tested the fix of the [order of rollouts](bug-rollouts-of-one-table-reordered.md), which introduced it.

**Symptom.** `retry` of the first was refused because the second "has started" in the restored group, and the second was queued behind the first.

**Cause.** The second rollout's task stayed admitted although the restored group lacks its migration.

**Fix.** A task that is paused by a restore, and that its group has not started after the fence was raised, becomes pending again.

**Test.** `RestoredRolloutIT.retriesEarlierRolloutInGroupThatWasRestoredToBeforeBoth`, which fails without the fix.
