# A statement that cannot restart used an outdated subquery

**Found by** a model that compared 34 schedules of such statements with MySQL 8.4, after a known issue from reading.

**Symptom.** At `READ COMMITTED`, `DELETE FROM carts WHERE SLEEP(0) = 0 AND id NOT IN (SELECT cart_id + 0 FROM items)` waited for a cart, whose holder added an item. It then deleted that cart, and MySQL did not.

**Cause.** A statement that has slept, assigned a variable or used a named lock [does not restart](../statement-waits.md), and so `ReadValidator` never reported its cached subquery as outdated.

**Fix.** Such a statement [rechecks its rows](bug-last-restart-skips-matching-rows.md), like a last attempt. That repeats no effect of a write but a `SLEEP` in a conjunct with a subquery, because its conditions cannot change the session.

**Test.** The case with `SLEEP` of `StatementWaitTest.seesCommitOfRowLockHolder`.

In the other schedules, no read was older than MySQL's.
