# The revert of a revert cannot run in a restored group

**Found by** a model that tested the fix for [a restore to before a revert](bug-restore-halts-completed-revert.md).

**Symptom.** Rollout m was completed and reverted, and g2 was restored to before both. `revert m-revert` changed g1 and halted in g2, which left two layouts.

**Cause.** A group plans a revert from its own record of the migration, and g2 has none.

**Fix.** The coordinator refuses that revert before any group changes, and advises a start with a new id. It does not wait for a group that does not answer.

**Open.** If the second revert preceded the restore, its retry in g2 stays queued behind m, whose own retry is refused. A fix would start the original statement in g2 under the revert's id.
That changes how the coordinator matches a group's record, and was not attempted for lack of time.

**Tests.** `RolloutServiceTest.refusesSecondRevertThatARestoredGroupCannotRun` fails without the fix. `retriesSecondRevertInRestoredGroup` is expected to fail.
