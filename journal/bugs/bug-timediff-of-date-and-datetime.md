# `TIMEDIFF` of a date and a date with a time returned a value

**Found by** a model that tested [an earlier fix](bug-extracted-literal-changes-value.md), which had extended it to times with trailing spaces.

**Cause.** The function distinguished only operands with and without a date. MySQL gives NULL for any two different kinds.

**Fix.** So does Quorate, except in stored expressions of earlier releases.

**Test.** `RareStatementTest.computesNoDifferenceOfDateAndDateTime`.
