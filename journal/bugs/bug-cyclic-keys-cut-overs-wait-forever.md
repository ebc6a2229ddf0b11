# Migrations of tables that reference each other waited forever

**Found** by a model that tested migrations. The script is `migration/cyclic-keys-cut-overs-wait-forever`.

**Symptom.** Two tables referenced each other, and both widened their keys with overlapping builds. Both migrations stayed `ready` until one was cancelled.

**Cause.** A cut-over that changes a child's foreign key waits for the child's migrations, and nothing detected a cycle of such waits.

**Fix.** `MigrationPlanner.findCutOverDeadlock` follows those waits. A start that would close a cycle gets error 3572, before any build work. If concurrent
submissions or a later key close one, its last build rolls back at its cut-over, and can be retried.

**Test.** `ForeignKeyMigrationIT.refusesAMigrationWhoseCutOverWouldDeadlock` failed without the fix. No test reaches the rollback at the cut-over.
