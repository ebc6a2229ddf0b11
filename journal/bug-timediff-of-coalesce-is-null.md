# `TIMEDIFF(COALESCE(datetime, date), date)` was NULL

**Found by** a model that tested [an earlier fix](bug-timediff-of-date-and-datetime.md), of which it is a regression.

**Cause.** The function compared the kinds of its operands after `COALESCE`, `IF` or `CASE` had widened the date. MySQL uses the kind of the selected alternative. Beside a date, it also reads `20200102` as one.

**Fix.** So does Quorate, except in stored expressions of earlier releases.

**Test.** `RareStatementTest.computesDifferenceOfSelectedDateAndDate`.
