# A coordinator could resume the migration of a restored group

**Found by** a model that tested the operator's tools, as a lead from the code. It was reproduced with simulated groups, not on processes.

**Symptom.** A restore pauses an unfinished migration until the operator decides. A coordinator that was paused across the restore could resume it, so that it might drop the column that was just restored.

**Cause.** The coordinator looked for a restore in its cached observation of the group, but read the migration from the current primary. It took the pause for a missed `resume`.

**Fix.** `GroupReconciler` requests the primary's status after it has read the migration and before it sends `RESUME` or `COMPLETE`, as it did before a start or a retry.
If the group was restored, it sends nothing, and a later round pauses the task.

**Remaining.** Requests carry no restore id. One that was due before the restore can still arrive after it, if the coordinator is paused between that status and the request for the whole restore.

**Cost.** One more request for each such control.

**Test.** `RolloutServiceTest.keepsRestoredMigrationPausedDespiteOutdatedObservation`, which fails without the fix.
