# Five rare statements differ from MySQL

**Found by** models that tested SQL. **Open.** No fix was tried.

| Statement | MySQL 8.4 | Quorate | Likely cause |
|---|---|---|---|
| `CREATE TABLE u (d DATE, CHECK (d IN (20200101, 5)))` | Error 1292 | Succeeds, and inserts of dates get error 1235 | The numbers are converted only when a row is compared. |
| `INSERT ... AS n ON DUPLICATE KEY UPDATE d = DEFAULT(d)` | Error 1052 | Succeeds | `DEFAULT` does not resolve its column against the row alias. |
| `n IN ('2.5', 1.5e18, 3e0)` on an unindexed `BIGINT` | Also matches 1500000000000000001 | Compares exactly | `BigintRounding` does not test whether the column can store a string. |
| `HIGH_PRIORITY` in a derived table, found among 40 differential seeds from 1,500,000 | Error 1234 | Succeeds | The parser accepts the option in every `SELECT`. |
| A prepared `n = @d`, executed after `@d` changed from 5 to 1.5e18 | Keeps the integer type, and compares exactly | Rounds, as 6b45cd6 does | A variable has its current type. Before 8cc933f, which corrects statements that are not prepared, this case agreed by chance. |

A tester also saw, without a test: above 2^53, `n = @text` is exact where MySQL rounds. An indexed `BETWEEN 2e0 AND @integer` omitted the row at its upper bound, which is [fixed](bug-indexed-between-omits-rows.md).
Since that fix, the last row of the table shows only outside of a condition that an index could answer.

**Test.** `OpenSqlDifferenceTest` has an expected failure for each row of the table.
