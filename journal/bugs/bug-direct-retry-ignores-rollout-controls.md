# After a direct `retry` of one group, the rollout's controls never reached it

**Found.** A model that tested the operator's commands retried a group while no coordinator ran. A later `pause` and `cancel` of the
rollout exited with 0, and the group cut over.

**Cause.** A coordinator sends no control to an attempt above that of its task, because its task may be outdated. It never adopted
that attempt unless it had seen the rollback.

**Fix.** The task adopts the higher attempt, and keeps its controls. That is an update of the store, which fails for an outdated
coordinator. A control also compares every ended task with its group first, because a retry need not change the layout version that
the rounds watch.

**Test.** `RolloutServiceTest.controlsGroupThatWasRetriedDirectly` failed without the fix.
