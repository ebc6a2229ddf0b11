# A lookup by a unique key returned two rows

**Found by** a model that tested transactions.

**Symptom.** At `REPEATABLE READ`, a transaction inserts a secondary unique key whose row another has deleted since its snapshot. `WHERE key = value` then returned the snapshot's row and the new one, and a
scalar subquery got error 1242.

**Cause.** Both rows are visible, as they are in MySQL 8.4 to a scan and a range. For each whole key, in a list or a join too, MySQL stops at the lower primary key, even if that is the deleted row and hides the transaction's own.
A locking read finds only the new row on both servers.

**Fix.** `IndexScan` reads only the first entry of a unique key, before it tests the other conditions. A lookup without the transaction's own rows does no more work.

**Test.** `UniqueKeyTest.findsOneRowForUniqueKeyThatWasDeletedSinceSnapshot`, which was an expected failure.

**Second fix.** A model that tested the fixes found that MySQL returns both rows for `key IN (... UNION ...)` and for `key = value OR key IS NULL`, as 0.3.0 did. So does Quorate again
(`UniqueKeyTest.findsBothRowsOfReinsertedUniqueKeyForUnionOrNullTest`).

**Open.** As in 0.3.0, `<=>`, `BETWEEN` with equal bounds, `IN (SELECT 50)` and an `OR` with another index return both rows, where MySQL's plan returns one.

The same list of leads had `LAST_INSERT_ID()` after a failed statement. MySQL can return the id of a rolled-back row, and its manual calls the value undefined, so the unchanged value is no bug.
