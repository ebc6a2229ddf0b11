# Invalid temporal literals were accepted

A model that tested 622b91dc found this regression of [that fix](bug-control-characters-in-values.md). `DATE '15.03.2021'` was 2015-03-20 and `TIME '2020010203'` had 202,001 hours, where MySQL gives error 1525.
`'15.03.2021' + INTERVAL 1 DAY` lost the hour 21 that MySQL reads.

**Cause.** `TemporalScanner` accepts more forms than the patterns did, but its callers still guessed from the text whether a value has a time or fractional seconds. No literal had a range check.

**Fix.** Literals, interval arithmetic, `UNIX_TIMESTAMP` and `CONVERT_TZ` ask the scanner. A `TIME` literal must be in range and have no date, and is rounded to microseconds; `TIMEDIFF` clamps its operands.
The stored text of an old expression is exempt from the range check, so that its table opens.

**Tests.** `temporal-literals.sql` in `RecordedStatementTest`, and `StoredYearUpgradeTest.parsesStoredTimeLiteralOutOfRange`.
