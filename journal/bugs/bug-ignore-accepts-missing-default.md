# `UPDATE IGNORE` stored 0 for `DEFAULT(column)` without a default

**Found by** the differential test of the grammar, in seeds 1,200,000 to 1,200,039.

**Cause.** The function shared the code of an omitted column, whose error `IGNORE` turns into a warning. MySQL gives error 1364 when it resolves the function.

**Fix.** So does Quorate. A model that tested the fix added an `ENUM` and a dropped default.

**Test.** `RareStatementTest.refusesMissingDefaultDespiteIgnore`, which fails without the fix.
