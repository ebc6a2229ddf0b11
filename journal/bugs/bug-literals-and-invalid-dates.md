# Literals, invalid dates and `DEFAULT()` differed from MySQL

Models that tested the SQL engine left these as [leads](../checks/leads-sql-and-import.md). Another compared about 300 statements around them with MySQL 8.4.

| Statement | MySQL, and now Quorate | Before | Cause |
|---|---|---|---|
| `(SELECT 0x41) * 3`; `65 IN (SELECT 0x41)` | 195; 1 | 0; 0 | MySQL replaces a subquery without a table by its item. Here it became a binary string. |
| `TIMESTAMP '2020-01-02 03:04:05.1234567'` | Rounded | Shown truncated, and equal to no stored value | The literal kept its nanoseconds. |
| `UNIX_TIMESTAMP('abc')` | 0.000000 | NULL | The conversion to a date returned NULL. That stays for a nullable `IF` or `CASE`, as in MySQL. |
| `FIND_IN_SET('é', l)` for the `latin1` value 'e' | 1 | 0 | The lengths were compared in UTF-8. Expressions from before group version 3 keep that. |
| `INSERT ... SELECT ... WHERE d < '2020-01-03T00:00:00Z'` | Error 1292 | Success | Planning computed and cached the constant before strict mode applied. |
| A strict write with `d IN ('0000-00-00', ...)` or such a `BETWEEN`; `d IN ('abc', ...)` in a write of no rows or a new `CHECK` | Error 1292 | Success | These operators reported no invalid date, and a list was converted only for a row. |
| `DEFAULT(c)` of a default in parentheses; of a nullable `DEFAULT CURRENT_TIMESTAMP` | Error 3773; NULL | The computed default | The function acted as the keyword. |
| `DROP c, ADD c CHAR(4)` of an indexed `latin1` `ENUM('a', 'b')` | `KEY (c(1))` | `KEY (c)` | An exception for modified columns also applied to one that is added again. |

**Cost.** `DEFAULT(c)` of a `NOT NULL DEFAULT CURRENT_TIMESTAMP` column, which the manual never offered, gets error 1235: it is the zero date in MySQL.

## Unchanged

| Statement | MySQL | Quorate | Reason |
|---|---|---|---|
| `FIND_IN_SET` of a `utf8mb4` column or variable and a `latin1` column | Misses 'b' in 'é,b,c' | 2 | MySQL finds it after `CONVERT`, and for a literal. |
| `(SELECT 5 LIMIT 0)` | 5 | NULL | MySQL ignores the limit. |
| A zero date in `IN` or `BETWEEN` of a `CHECK` | Refuses the definition, or the row | Compares it as the lowest date | Earlier releases accept it, and their dumps must load. |
| `time_column = '1 3'` | Finds neither 00:00:01 nor 27:00:00 | Error 1235 | The parser of 6b45cd6 reads 27:00:00, so its answer was wrong. |

**Tests.** `literal-operands.sql` and `invalid-dates.sql` in `RecordedStatementTest`, the table `short_labels` of `combinations.sql` in `StatementDifferentialIT`,
and `StoredYearUpgradeTest.reloadsComparisonWithZeroDate`.

## Regressions and later cases

A model that tested these fixes found two regressions:

- `d IN (30,000 dates, column)` was planned in quadratic time, because `checkDateList` scanned all arguments for each candidate. It now scans only for a whole list. `DateListPlanningTest` bounds the time.
- `y IN (SELECT 0x14)` missed the `YEAR` 2020, as `(SELECT 20)` already did. Both now get error 1235, like `y = 20` (`RareStatementTest.refusesTwoDigitYearInSubquery`).

Two older differences were found with them:

- `y = (@v := 1)` missed 2001, because an assignment is no constant here, but is one in MySQL. `AssignedYears` adds the century (`comparesYearWithAssignedTwoDigitYear`).
- `INSERT ... SELECT ... WHERE d < 'abc'` got error 1525 instead of 1292, because planning is not strict. A strict write now replaces that code (`reportsInvalidDateOfInsertSelectAsInvalidData`).
