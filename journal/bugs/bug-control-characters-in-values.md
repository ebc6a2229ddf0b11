# Strings with control characters differed from MySQL

The differential tests found three cases in seeds 910000 to 910039. A model then put eleven kinds of white space and control characters at each position of dates, times and numbers:
99 of 1,230 statements differed from MySQL 8.4.

| Statement | MySQL, and now Quorate | Before | Cause |
|---|---|---|---|
| `' 0\t1'` into a `TIME`; `'20200102 '` into a `DATE`; `CAST('2020-01-02\0' AS DATE)` | Error 1292; error 1292; the date | A value; a value; NULL | Regular expressions only approximated MySQL's grammar, and `String.strip` removes Unicode white space. |
| `'\n1'` into an `INT` | Error 1366 | 1 | MySQL skips only spaces and tabs before an integer. |
| `WHERE datetime_column <= '\0'` | Error 1525, or 1292 in a write | No rows | A literal of `WHERE` becomes a parameter of the cached plan, which was checked only for a row with a date. |
| `CHECK (n IN ('_', '\0'))` | Error 1292 | Every write failed | MySQL converts such a list, and a string beside a `BIGINT`, when the table is defined. |

**Fix.** `TemporalScanner` reads dates and times field by field. Each execution of a text statement checks its date literals; a true parameter or a variable is not checked, as in MySQL.
`DeterminismRules` converts the constants of a new definition.

**Cost.** The patterns stay in `Temporals` for migrations below group version 3, and for [expressions that were defined then](bug-year-is-signed.md).

**Malformed dates.** A comparison of 4,200 statements with randomly edited dates and times left three kinds of difference:

- MySQL stores a `TIME` for a date with a zero month or day, such as `'20200100T030005'`, which got error 1292 here. `Coercion` now stores it too, except in a migration or expression below group version 3.
  `MysqlDifferenceTest.storesTimeOfDateWithZeroDay` and `invalid-dates.sql` show that.
- `'-2020-01-02 03:04:05+02:00'` into a `TIME` got error 1292, although MySQL accepts it. It now gets 1235, as the same string without a sign does.
- For an offset in the year 1020, which is applied here, MySQL stores a zero date even in strict mode. That is a defect of MySQL.

**Tests.** `control-characters.sql` in `RecordedStatementTest`, `MysqlDifferenceTest.rejectsStringWithControlCharacterLikeMysql`, `AlterStatementIT.rejectsCheckOfInvalidNumbersLikeMysql`, and
`ConversionVersionTest.readsWhiteSpaceAsTheOldestReleaseOfTheGroupDoes`.
