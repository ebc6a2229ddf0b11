# An old snapshot read an initial value that a validation had excluded

**Symptom.** After `ADD c INT DEFAULT 300`, `UPDATE t SET c = 1` and `MODIFY c TINYINT`, a snapshot from before the first statement read 300 from the `TINYINT`. No release had it.

**Cause.** A validation keeps a column's initial value even if it does not fit, and checks only the current rows. `ReadView.hasValidRows` took every added column with an initial value as valid.

**Fix.** `RowValidation.isUnnecessary` also requires that value to fit, so the read gets error 1213. `ValidationTest` covers each kind of narrowing.
