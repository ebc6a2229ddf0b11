# A coordinator could resume the migration of a restored group

**Found by** a model that tested the operator's tools, as a lead from the code. It was reproduced with simulated groups, and with a delayed request to a real node.

**Symptom.** A restore pauses an unfinished migration until the operator decides. A coordinator that was paused across the restore could resume it, so that it might drop the column that was just restored.

**Cause.** The coordinator looked for a restore in its cached observation of the group, but read the migration from the current primary. It took the pause for a missed `resume`.

**Fix.** `GroupReconciler` requests the primary's status after it has read the migration and before it sends `RESUME` or `COMPLETE`, as it did before a start or a retry.
If the group was restored, it sends nothing, and a later round pauses the task.

That left a coordinator that is paused between the status and the request. Each start and control therefore carries its task's restore id, and a primary with another one rejects it.
The coordinator repeats the round. The log entries are unchanged; an earlier release neither sends nor checks the field.

**Cost.** One more request for each such control.

**Tests.** `keepsRestoredMigrationPausedDespiteOutdatedObservation`, `keepsRestoredMigrationPausedDespiteDelayedResume` and `startsNoMigrationInRestoredGroupDespiteDelayedStart`
in `RolloutServiceTest`, and `RestoredRolloutIT.rejectsResumeThatWasSentBeforeRestore`. All fail without the fix.
