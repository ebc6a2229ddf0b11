# Expressions of earlier releases gave other results after the upgrade

**Found by** a model that tested the fixes of temporal values.

**Symptom.** A `CHECK` with `TIMEDIFF` rejected updates of existing rows. Generated columns with `LIKE` on emoji, or with a decimal zero, differed between old and new rows.

**Cause.** The fixes of those functions tested only the version of a running migration, and not that of the expression.

**Fix.** `SessionlessContext` also tests the expression's version, for writes and builds alike.

**Test.** `StoredYearUpgradeTest.keepsResultsOfOldExpressionsAfterUpgrade`, which fails without the fix. Two cases of `StoredExpressionTest` now define their expressions at version 3, as the planner does.
