# Three strings with control characters differ from MySQL (open)

The differential tests found them in seeds 910000 to 910039, which had no other difference. The causes were not examined, and no fix was tried.

| Statement | MySQL 8.4 | Quorate |
|---|---|---|
| `INSERT` of `' 0\t1'` into a `TIME` column | Error 1292 | Stores 01:00:00 |
| `WHERE datetime_column <= '\0'` | Error 1525 | No rows |
| `ADD CHECK (NOT (integer_column NOT IN ('_', '\0')))` | Error 1292 | Error 3819 |

`MysqlDifferenceTest.rejectsStringWithControlCharacterLikeMysql` and `AlterStatementIT.rejectsCheckOfInvalidNumbersLikeMysql` have the expected failures.
