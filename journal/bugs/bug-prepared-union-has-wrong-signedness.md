# Connector/J read -1 from a prepared UNION as 18446744073709551615

**Found by** a model that tested the clients (`prepared-union-has-wrong-signedness`).

**Symptom.** `SELECT ? UNION ALL SELECT id FROM depots`, with an `INT UNSIGNED` and the parameter -1.

**Cause.** The [earlier fix](bug-prepared-result-has-wrong-signedness.md) described the plan for integer parameters only if the outermost select list had one.

**Fix.** The select lists of unions, derived tables and subqueries count too. The description is then signed, so an execution with NULL in such a position sends its computed unsigned columns as `BIGINT`,
whose highest bit is 0.

**Test.** `ExpressionDifferentialIT.keepsSignednessOfParameterFromNestedQuery`.
