# A migration that changed nothing retired the current group

**Found by** a model that tested the [ranking of recoveries](bug-abandoned-recovery-captures-routers.md).

**Symptom.** A replaced recovery started first and got a `migration start` that repeated a definition. The current group retired, and a new router lacked its acknowledged row.

**Cause.** Every submission outside a rollout counted as use.

**Fix.** It counts only if its plan changes the definition or the counter. A queued migration has no plan yet, so its statement is applied to the definition
that its predecessors will leave.

**Regression.** A model that tested this fix queued a statement behind an identical one, and cancelled that. The second then changed the table without counting as use.
A cancellation now counts if a queued migration gains an effect by it.

**Limit.** The decision is made at each command. It assumes that no predecessor rolls back by itself, and an unfinished migration with an `AUTO_INCREMENT` clause counts.

**Tests.** `countsMigrationOnlyWithEffect`, `countsQueuedMigrationOnlyWithEffect` and `countsCancellationThatGivesQueuedMigrationEffect` in `UsageIT`.
