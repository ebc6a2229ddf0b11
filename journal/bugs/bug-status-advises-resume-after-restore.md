# `status --problems` advised `resume` for a restored migration

**Found** by a model that tested the operator's tools.

**Symptom.** After a restore, the rollout's problem had the command `show`, but the primary's had `resume`. A script that runs every problem's command would continue a
change that the operator had cancelled after the backup.

**Cause.** A node's record does not say who paused a migration. The cause can also be a restore of the coordinator's group, of which the node knows nothing.

**Fix.** The command of a node's problem is `show`, as for its other migration problems, and the description names `resume`. A rollout that an operator paused still has the command `resume`.

**Test.** `RestoredRolloutIT.keepsMigrationOfRestoredGroupPaused` failed without the fix.
