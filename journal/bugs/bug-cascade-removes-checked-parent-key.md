# An update's own cascade removed the parent that it had checked

**Found by** a model that tested transactions (`transactions/cascade-removes-checked-parent-key`).

**Symptom.** With two tables that reference each other, `UPDATE users SET id = 5, profile_id = 1` committed an orphan: its cascade changed profile key 1.

**Cause.** `ForeignKeyEnforcer.lockParents` found the parent before the cascade and dropped the check. The cascade ignored the new child, whose index entry InnoDB has not written by then.

**Fix.** The check stays in its position among the steps whenever the statement's cascades can change the parent's table. That costs one more lookup, only in such cycles.

**Test.** `cascaded-keys.sql` in `RecordedStatementTest`.
