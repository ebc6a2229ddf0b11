# The revert of `ENUM('é')` to a binary string rolls back

Fixed. A model that tested the operator's tools found it, and another reproduced it on five nodes.

**Symptom.** After `MODIFY e VARBINARY(9)`, `revert` reports the unchanged row with error 1235 and rolls back. No data changes.

**Cause.** `LabelCoercion` refuses a binary string with non-ASCII bytes, because MySQL reads a literal and a parameter differently. A stored value has no such ambiguity: MySQL 8.4 reads it
in the character set of the `ENUM` or `SET`.

**Fix.** From group version 3, `ColumnConversion` decodes the value in that character set. Below it the error remains, because an earlier release would refuse the row.

**Tests.** `AlterTableTest.convertsABinaryStringToANonAsciiLabel` was the expected failure. `ConversionVersionTest.decodesABinaryLabelOnlyFromVersion3` covers the versions, and
`MigrationChangeIT.revertsTheConversionOfLabelsToBinaryStrings` the revert on real processes, with `latin1` and `SET`.
