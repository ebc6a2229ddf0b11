# IN compared the common type of a union

**Found by** models that tested clients and fixes, as a lead about `ENUM` and `SET` columns. A random comparison with MySQL 8.4 showed the whole kind.

**Symptom.** `DELETE ... WHERE bigint_id IN (SELECT id FROM k UNION SELECT '7')` also deleted the neighbors of an id above 2^53. `n IN (SELECT enum_column ... UNION ...)` compared labels instead of indexes,
and `text IN (SELECT n ... UNION SELECT 'b')` missed `'010'`. Of 1,500 random queries with mixed unions, 356 had another reply than MySQL's, apart from error 1235.

**Cause.** The branches were converted to the union's type, here a string. MySQL compares the operand with each branch in that branch's type.

**Fix.** If the conversion can change a result (`BranchMembership`), each branch has its own set, and the operand's index is not used. The branches are planned once, and every other union runs as before.

**Failed attempt.** The ordinary conversion of a string to a number made a strict `DELETE` fail with 1292, where MySQL reads the prefix without a warning.

**Test.** `mixed-unions.sql`.

**Second fix.** A model that tested the fixes found statements that 0.3.0 answered as MySQL does, and that now got error 1235 (a string beside a `DATE` branch, and a `JSON` branch) or another result (a hexadecimal literal).
A `DATE` is now compared as its midnight, a JSON value equals only the same text, and a hexadecimal literal is a string, as in MySQL. The tests are the statements after `CREATE TABLE branches`.

**Open.** `time_column IN (SELECT bigint_column ... UNION SELECT 'x')` matches `'00:00:01'` with 1. So does MySQL, unless it uses an index on the number; 0.3.0 never matched. A `DATE` operand differs in the same way. Following MySQL
would make the answer depend on an index, and was not tried (`OpenSqlDifferenceTest.matchesNoTimeWithIndexedNumberOfUnion`, an expected failure). One strict `UPDATE` with an unsigned operand and a `DATE` branch succeeds, where MySQL and 0.3.0 give error 1292.

**Remaining.** A volatile operand still uses the common type. In 10 of another 1,500 statements,
MySQL did not match a `VARBINARY` with the equal `ENUM` label of a branch, or a `DATE` with the equal number.

**No bug.** For `enum_column IN (SELECT int_column ...)` without a union, MySQL compares the index if it joins or materializes the subquery, and the label if it runs it for each row. Quorate compares the index.
