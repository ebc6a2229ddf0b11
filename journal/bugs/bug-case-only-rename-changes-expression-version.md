# A case-only rename changed the meaning of an old expression

A model that tested 622b91dc found this. `RENAME COLUMN d TO D` got error 1690 or 1292 for the rows of a table of 6b45cd6.

**Cause.** An expression kept [its version](bug-year-is-signed.md) only if its text stayed identical.

**Fix.** `ExpressionVersions` ignores the case of column names, but not of literals.

**Test.** `ConversionVersionTest.keepsExpressionVersionsInCaseOnlyRename`.
