# A statement's last restart omits matching rows

Fixed, and never released. A model that tested the lock fixes found it: `last-restart-skips-matching-rows`.

At `READ COMMITTED`, `DELETE ... WHERE required < (SELECT SUM(...)) ORDER BY id DESC LIMIT 1` deleted nothing in 125 of 223 runs beside steady inserts, although 3,000 rows matched throughout.

**Cause.** A statement [restarts](../statement-waits.md) if it has locked a row after its cached subquery became outdated. The last attempt dropped such rows unchecked, and after the `LIMIT`.

**Fix.** The last attempt runs its `IN`, `ANY` and `EXISTS` subqueries again under the row locks, and drops only the rows that fail. If that leaves fewer than the `LIMIT`, it scans for twice as many
candidates, so it ends after a logarithmic number of scans. Scalar subqueries and derived tables keep their values, as in MySQL; otherwise `id = (SELECT MAX(...))` would match nothing.
Accepting the rows unchecked would let a purge delete a parent with a new child.

**Cost.** The memory of a subquery that runs again counts against the statement's limit for each run.

**Test.** `StatementWaitTest.deletesRowWhileEachAttemptSelectsNewerOne` and `replacesSelectedRowThatNoLongerMatchesInLastAttempt`.
