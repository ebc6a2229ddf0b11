# A strict write stored 0 for `CAST('' AS DECIMAL)`

A model found it while it compared warning counts with MySQL 8.4, which the differential tests do not.

MySQL warns of an empty or blank string in that cast, so a write in strict mode fails: with error 1292 for a literal, and 1366 for a column. Quorate shared the rule of
comparisons, where `n = ''` has no warning, and stored 0. `Conversions.castToDecimal` now reports every string without a number, with MySQL's codes. A migration that was
planned below group version 3 keeps the old result, as does [an expression that was defined then](bug-old-expression-changes-result.md).

The tables `casts` and `generated_casts` in `computed-decimals.sql` show it in `RecordedStatementTest`, and had other replies without the fix.
