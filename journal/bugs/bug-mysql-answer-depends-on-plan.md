# Differences in which MySQL contradicts itself (no change)

Models that compared the SQL engine with MySQL reported these. Another ran each on MySQL 8.4 beside an equivalent statement.

| Statement | MySQL | MySQL, equivalent statement | Quorate |
|---|---|---|---|
| `INSERT IGNORE` of the integer parameter -5 into `TINYINT`, `INT` and `BIGINT UNSIGNED` | 255, 4294967291, 4294967291 for a 32-bit parameter; 255, 4294967295, 2^64 - 5 for a 64-bit one | 0 for the literal, a user variable, and a string, decimal or double parameter | 0 |
| `MIN` of `ENUM('z', 'a')` or of such a `SET`, with an index | 'z' | 'a' with `IGNORE INDEX` | 'a' |
| `(a, b) IN ((1.5, 1), (3, 1))` | Finds `a = 2` | No row for the `OR` of the two equalities, or for `IN ((1.5, 1))` | No row |
| `INSERT ... SELECT v / 3` into `DECIMAL(20,9)`, with a temporary table (`SQL_BUFFER_RESULT`) | 0.333300000 | 0.333333333 without one | 0.333333333 |
| `COUNT(DISTINCT (SELECT UUID()))` of three rows, also without the subquery | 1 | Three values in a select list; 3 when counted from a derived table | 3 |
| Affected rows of `ALTER TABLE ... ADD KEY` | 0 with `ALGORITHM=INPLACE` | The row count with `ALGORITHM=COPY` | The rows that it copied |

The affected rows of `ALTER TABLE` describe the algorithm and not the data, so `INT` to `BIGINT`, which needs no copy here, reports 0.
The count of UUIDs was 1 before volatile subqueries ran for each row; 3 is the number of values that the subquery returns.

`MysqlDifferenceTest` asserts Quorate's answer for the parameter, `MIN` and `MAX`, the row list and the UUIDs.

A report that `INSERT IGNORE` gives another insert id when it ignores its last row no longer reproduces: both servers report that row's
id (`StatementEffectTest.reportsInsertIdOfLastRow`).
