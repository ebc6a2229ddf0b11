# A `BIGINT` was rounded for a comparison with a `DOUBLE` constant

**Found by** a model that fixed the planner, and one that tested SQL fixes.

**Symptom.** `DELETE ... WHERE b = 1.5e18` also deleted 1500000000000000001. So did a `DOUBLE` parameter.

**Cause.** Both operands became doubles. MySQL converts the constant to the column's type instead. For `BETWEEN` and a list of mixed types, its answer depends on whether it uses an index.

**Fix.** The comparison operators, [some lists](bug-bigint-list-and-timediff-regressions.md), `BETWEEN` two such constants and `IN (SELECT constant)` are exact, except in stored expressions of earlier releases.
The operators gave MySQL's rows in all 288 cases of a matrix of operators, boundary values and indexes.

**Failed attempt.** An exact `BETWEEN` of an integer and a `DOUBLE` broke more cases than it fixed: on a table scan, MySQL rounds for `BETWEEN 3 AND 1.5e18`, but not for `BETWEEN -1 AND 1.5e18`.
The manual lists this and the other [answers that depend on MySQL's plan](../../docs/reference/differences.md#answers-that-depend-on-the-plan).

**Test.** `BigintComparisonTest`.
