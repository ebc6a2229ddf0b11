# A lookup by a unique key returns two rows

**Found by** a model that tested transactions.

**Symptom.** At `REPEATABLE READ`, a transaction inserts a secondary unique key whose row another has deleted since its snapshot. `WHERE key = value` then returns the snapshot's row and the new one, and a
scalar subquery gets error 1242.

**Cause.** Both rows are visible, as they are in MySQL 8.4 to a scan, a range and a list. For one value, MySQL stops at the lower primary key, even if that is the deleted row and hides the transaction's own.
A locking read finds only the new row on both servers.

**Open.** No fix was tried. To follow MySQL, a lookup would have to end at its first index entry, before the other conditions are tested.
`OpenSqlDifferenceTest.findsOneRowForUniqueKeyThatWasDeletedSinceSnapshot` is the expected failure.

The same list of leads had `LAST_INSERT_ID()` after a failed statement. MySQL can return the id of a rolled-back row, and its manual calls the value undefined, so the unchanged value is no bug.
