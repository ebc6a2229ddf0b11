# `TIMEDIFF(COALESCE(datetime, date), date)` was NULL

**Found by** a model that tested [an earlier fix](bug-timediff-of-date-and-datetime.md), of which it is a regression.

**Cause.** The function compared the kinds of its operands after `COALESCE`, `IF` or `CASE` had widened the date. MySQL uses the kind of the selected alternative. Beside a date, it also reads `20200102` as one.

**Fix.** So does Quorate, except in stored expressions of earlier releases.

**Test.** `RareStatementTest.computesDifferenceOfSelectedDateAndDate`.

## Dates as text or numbers

Unless an operand has a date type, MySQL reads `'2020-01-02'` as the time 00:20:20, and gives NULL for the number `20200102`, each with a warning. Beside a date, it also reads `200102` and `'2020/01/02'` as dates.
`readDifferenceOperand` now does the same. Of 2,704 pairs of operands, 56 differ, down from 721. They have a date with a zero month or day, which Quorate does not support, or differ in trailing zeros only.

That change also read `text + INTERVAL 1 DAY` as such a time, which a model that tested DDL found. The result of `DATE_ADD` and `DATE_SUB` stays a date (`readsDateArithmeticOnTextAsDateInTimeDifference`).

**Cost.** A strict write of such a difference gets error 1292, as in MySQL.

**Tests.** `computesNoDifferenceOfNumbersBeyondTimeRange` and `readsOperandsOfTimeDifferenceAsMysql`.
