# Three derived numeric types differ from MySQL's (open)

Models that fixed decimal arithmetic and [signedness](bug-year-is-signed.md) found them in comparisons with MySQL 8.4. No fix was tried.

| Expression | MySQL | Quorate | Cause |
|---|---|---|---|
| `@u - n` with a decimal `@u` | 30 fractional digits | The same number with the digits of `@u` | MySQL's variable is a `DECIMAL(65,30)`. With that type, some products that work today could get error 1235. |
| `b'1' - 2` | -1 | Error 1690 | The lexer makes a hexadecimal literal of it, which is unsigned. |
| `-(~YEAR(NOW()))` | Error 1690 | The exact decimal | MySQL widens a negation only for a true constant; `Arithmetic.bindNegation` also does for a value that is constant in one execution. |

`MysqlDifferenceTest.derivesResultTypeLikeMysql` has the expected failures.

A lead on the trailing zeros of a decimal with 59 integer digits did not repeat in about 300 expressions on wide decimals.
