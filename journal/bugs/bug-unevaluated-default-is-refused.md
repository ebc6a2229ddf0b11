# `DEFAULT(c)` was refused although no row evaluated it

**Found by** a model that tested the fix of `DEFAULT()`, of which it is a regression.

**Symptom.** For a `NOT NULL` column with `DEFAULT CURRENT_TIMESTAMP`, an upsert without a duplicate got error 1235.

**Cause and fix.** MySQL's value is the zero date, which was refused at planning. It is now refused at evaluation.

**Test.** `DefaultFunctionTest`.
