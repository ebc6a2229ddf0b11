# A `BIGINT` was rounded for a comparison with a `DOUBLE` constant

**Found by** a model that fixed the planner, and one that tested SQL fixes. **Partly open.**

**Symptom.** `DELETE ... WHERE b = 1.5e18` also deleted 1500000000000000001. So did a `DOUBLE` parameter.

**Cause.** Both operands became doubles. MySQL converts the constant to the column's type instead. For `BETWEEN` and a list of mixed types, its answer depends on whether it uses an index.

**Fix.** The comparison operators and `IN` of constants are exact for such operands, except in stored expressions of earlier releases. The operators gave MySQL's rows in all 288 cases of a matrix of operators, boundary values and indexes.

**Open.** `b IN (SELECT 1.5e18)` still compares doubles. No fix was tried: the subquery's column would have to count as a constant.

**Test.** `BigintComparisonTest`, whose `roundsNoColumnForConstantSubquery` is the expected failure.
