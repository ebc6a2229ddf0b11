# A conversion to JSON gives a replica other numbers

**Found by** a model that tested clients and connectors (`json-doubles-differ-on-replica`). **Open.**

**Symptom.** After `MODIFY location JSON`, 77 of 1,000 rows differed: `-9.091608338027143` in the group, `-9.091608338027145` on a replica.

**Cause.** Quorate parses a double with correct rounding. MySQL accumulates the digits in a double and scales that, and a replica converts the rows itself.

| Option | Result |
|---|---|
| Parse every document as MySQL does | That parse is not idempotent, so an import and each reload of a dump would change values. Row events are exact anyway. |
| Send the differing rows after the statement | The log does not have them. |
| End the stream | Also for Debezium, and for tables without such a number |
| Parse as MySQL does in a migration | Built in 12a33d94, where 6,000 numbers equalled a replica's, and undone |

**Why it was undone.** It changed the last digits of about 8% of 17-digit numbers in the group itself, for every user, and on the command line such a conversion rolled back without
`--accept-data-loss`. Losing the only exact copy is worse than an inexact replica. It also left dumps, reverts, `JSON` defaults and generated columns as they are.

**Test.** `DerivedStatementIT.convertsTextToJsonExactly` asserts the group's value, and expects the replica's to fail.
