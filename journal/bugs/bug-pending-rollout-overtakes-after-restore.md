# A restored group ran a pending rollout before the earlier one that it lacked

**Found by** a model that tested the operator's tools.

**Symptom.** A rollout swapped two column names, and a second one, `DROP COLUMN`, was pending for a lost group. After a restore to a time before both, the second ran at once
and dropped the wrong column. With other timing, the two rollouts [blocked each other](bug-restored-group-rollouts-block-each-other.md).

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A restore paused only admitted tasks. | It also pauses a pending task that was submitted before it. The epoch range gives the time of the restore. |
| The earlier rollout was stored as settled until a review compared it with the group, and the order ignores settled rollouts. | A restored group is not admitted while an earlier rollout of the table has yet to be compared with it. This needs no clock. |
| The coordinator's last observation of a group can precede a restore. | It reads the primary's status again before it starts a migration. |

A model that tested the fix found that it also paused a `retry` or a further `revert` that followed the restore. Those tasks now take the identity that their command verified.

**Limit.** A restore on a host whose clock is ahead pauses that group's new rollouts until that time. Like the review, the second fix covers the newest 100 rollouts.

**Rejected by reasoning.** Recording each group's identity at the submission: a lost group reports none, so a mere outage of a group that was once recovered would pause its tasks.

**Tests.** `runsEarlierRolloutFirstInRestoredGroup` and `pausesPendingTaskOfRestoredGroup` in `RolloutServiceTest`, which fail without the fix.
