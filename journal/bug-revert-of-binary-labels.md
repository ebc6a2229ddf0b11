# The revert of `ENUM('é')` to a binary string rolls back

Open. A model that tested the operator's tools found it, and another reproduced it on five nodes.

**Symptom.** After `MODIFY e VARBINARY(9)`, `revert` reports the unchanged row with error 1235 and rolls back. No data changes.

**Cause.** `LabelCoercion` refuses a binary string with non-ASCII bytes, because MySQL reads a literal and a parameter differently. A stored value has no such ambiguity: MySQL 8.4 reads it
in the character set of the `ENUM` or `SET`.

**Not yet fixed.** From group version 3, `RowConverter` must decode the value in that character set, also where it checks that a conversion is reversible.

**Test.** `ConversionVersionTest.convertsABinaryStringToANonAsciiLabel` is the expected failure.
