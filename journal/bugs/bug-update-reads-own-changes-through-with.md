# An UPDATE read its own changes through WITH

**Found by** a model that tested transactions (`transactions/update-reads-own-changes-through-with`).

**Symptom.** A swap of two rows' positions through `WITH old AS (...)` stored 20 and 20.

**Cause.** Each reference read the table at its own first use, after earlier rows had been written. MySQL materializes the query once for all references, when a subquery first runs.

**Fix.** If the assignments read the target, `UpdatePlan` defers all writes from the first row for which a subquery runs, or from the start if `WHERE` has read the target. The deferred values count as the statement's memory.

Computing all rows first was tried, as [once before](../joins.md), and failed `joins.sql`: for `IF(id = 1, 100, (SELECT MAX(...) FROM (...) x))`, MySQL does see the first row's change.
This rule was too broad for separate derived tables, and was [narrowed](bug-derived-tables-of-update-share-one-state.md).

**Tests.** `derived-values.sql` in `RecordedStatementTest`.
