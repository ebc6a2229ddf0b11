# A waiting upsert overwrites the row that took its id

Fixed. A model that tested transactions found it: `transactions/waiting-upsert-overwrites-row-with-its-id`.

An upsert generated an id, and waited for a parent row or a range. Another session inserted that id. The upsert then updated that row, and `INSERT IGNORE` dropped its own.

**Cause.** Nothing locks a generated id during such a wait, and only `REPLACE` told that collision from a duplicate.

**Fix.** Any conflict in an index with the generated column restarts the statement with new ids. After 16 restarts, or an irreversible effect, it gets 1062, as in MySQL.

**Test.** `StatementWaitTest.generatesNewConsecutiveIdsIfOneIsTakenDuringWait` and `reportsTakenIdInStatementThatCannotRestart`.
