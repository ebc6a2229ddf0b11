# `TIMEDIFF(COALESCE(datetime, date), date)` was NULL

**Found by** a model that tested [an earlier fix](bug-timediff-of-date-and-datetime.md), of which it is a regression.

**Cause.** The function compared the kinds of its operands after `COALESCE`, `IF` or `CASE` had widened the date. MySQL uses the kind of the selected alternative. Beside a date, it also reads `20200102` as one.

**Fix.** So does Quorate, except in stored expressions of earlier releases.

**Test.** `RareStatementTest.computesDifferenceOfSelectedDateAndDate`.

**Open.** Of the tester's 1,681 pairs of operands, 53 still differ, down from 321. In those that were read, neither operand has a date type, and one is a date without a time, as text or a number. MySQL reads `'2020-01-02'` there as the time 00:20:20,
and gives NULL for the number `20200102`. No fix was tried. `computesNoDifferenceOfNumbersBeyondTimeRange` is the expected failure.
