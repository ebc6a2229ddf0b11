# A migration that changed nothing retired the current group

**Found by** a model that tested the [ranking of recoveries](bug-abandoned-recovery-captures-routers.md).

**Symptom.** A replaced recovery started first and got a `migration start` that repeated a definition. The current group retired, and a new router lacked its acknowledged row.

**Cause.** Every submission outside a rollout counted as use.

**Fix.** It counts only if its plan changes the definition or the counter. A queued migration has no plan yet, so its statement is applied to the definition
that its predecessors will leave.

**Limit.** The decision is made at submission. It assumes that the predecessors complete, and an unfinished migration with an `AUTO_INCREMENT` clause counts.

**Tests.** `countsMigrationOnlyWithEffect` and `countsQueuedMigrationOnlyWithEffect` in `UsageIT`.
