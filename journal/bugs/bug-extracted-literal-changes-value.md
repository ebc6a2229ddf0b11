# The statement cache changed two kinds of values, and two unusual times were misread

**Found by** a model that tested the fixes of comments and temporal values. The last two rows were regressions of those fixes.

| Symptom | Cause | Fix |
|---|---|---|
| `CONVERT_TZ` of a literal stored `.000000` | A parameter has no scale | The literal stays in the text |
| `2 * -9223372036854775808` did not overflow | The negated parameter is a `DECIMAL` | The same |
| `TIMEDIFF` of a time with four trailing spaces was negative | MySQL reads it as a date | The scanner decides, and the result is NULL |
| `TIME'838:59:59.0000001'` got 1525 | The range was checked before rounding | After it |

**Tests.** `keepsLiteralsThatDetermineTypes` and `readsUnusualTimes` in `RareStatementTest`, which fail without the fixes.
