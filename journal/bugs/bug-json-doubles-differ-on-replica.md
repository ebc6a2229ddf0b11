# A conversion to JSON gave a replica other numbers

**Found by** a model that tested clients and connectors (`t-clients/json-doubles-differ-on-replica`).

**Symptom.** After `MODIFY location JSON`, 77 of 1,000 rows differed: `-9.091608338027143` in the group, `-9.091608338027145` on a replica.

**Cause.** Quorate parses a double with correct rounding. MySQL accumulates the digits in a double and scales that, and a replica converts the rows itself.

| Option | Result |
|---|---|
| Parse every document as MySQL does | That parse is not idempotent, so an import and each reload of a dump would change values. Row events are exact anyway. |
| Send the differing rows after the statement | The log does not have them. |
| End the stream | Also for Debezium, and for tables without such a number |
| **Parse as MySQL does in a migration** | Chosen: `ApproximateDoubleParser`, in `ConversionVersion.V5` |

**Cost.** The conversion changes the last digits of about 8% of 17-digit numbers, as MySQL's does. On the command line, such a row needs `--accept-data-loss`.

**Still open.** A revert of `JSON` to text restores the exact documents, so it uses the earlier rules, and a replica rounds. MySQL also rounds when it loads a dump, reads a
`JSON` default, or computes a generated column from JSON text.

**Tests.** `ConversionVersionTest.roundsNumbersOfNewDocumentsAsMysqlFromGroupVersion5`, and `DerivedStatementIT.convertsTextToJsonWithTheNumbersOfMysql`, which compares 6,000 numbers with MySQL.
`DerivedStatementIT.revertsConversionOfJsonExactly` has the expected failure.
