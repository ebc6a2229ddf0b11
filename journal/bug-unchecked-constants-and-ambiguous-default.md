# Three rare statements differ from MySQL

**Found by** models that tested SQL. **Open.** No fix was tried.

| Statement | MySQL 8.4 | Quorate | Likely cause |
|---|---|---|---|
| `CREATE TABLE u (d DATE, CHECK (d IN (20200101, 5)))` | Error 1292 | Succeeds, and inserts of dates get error 1235 | The numbers are converted only when a row is compared. |
| `INSERT ... AS n ON DUPLICATE KEY UPDATE d = DEFAULT(d)` | Error 1052 | Succeeds | `DEFAULT` does not resolve its column against the row alias. |
| `n IN ('2.5', 1.5e18, 3e0)` on an unindexed `BIGINT` | Also matches 1500000000000000001 | Compares exactly | `BigintRounding` does not test whether the column can store a string. |

**Test.** `OpenSqlDifferenceTest` has an expected failure for each.
