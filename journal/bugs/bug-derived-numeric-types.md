# Three derived numeric types differed from MySQL's

Models that fixed decimal arithmetic and [signedness](bug-year-is-signed.md) found them in comparisons with MySQL 8.4.

| Expression | MySQL, and now Quorate | Before | Cause and fix |
|---|---|---|---|
| `@u - n` with a decimal `@u` | 30 fractional digits | The digits of `@u` | The variable is a `DECIMAL(65,30)`. Like `IF`, it shows its value with its own scale. |
| `b'1' - 2` | -1 | Error 1690 | The lexer made an unsigned hexadecimal literal of it. In a stored expression it still is one, as in MySQL. |
| `-(~YEAR(NOW()))` | Error 1690 | The exact decimal | MySQL widens a negation only for a value that it knows before the execution. |

The same comparison showed that `-`, `ABS`, `FLOOR` and `ROUND` of a hexadecimal or bit literal are a `DOUBLE`, and that MySQL pads a decimal with zeros only up to 81 digits in groups of nine.
That explains an earlier lead on a decimal with 59 integer digits.

**Cost.** Computing with a product that has more than 31 significant fractional digits is error 1235 if its type has 30. That now includes some products of four quotients with a variable, such as
`(@u/3) * (@v/7) * (d/3) * (d/7) + 1`, which need a `ROUND`.

**Tests.** `derived-types.sql` in `RecordedStatementTest`, and `MysqlDifferenceTest.derivesResultTypeLikeMysql`.
