# An autocommit statement lost every deadlock

Fixed, and never released. A model that tested the lock fixes found it.

**Symptom.** Beside four transactions that each insert a row and update another, `DELETE ... WHERE id = N AND required < (SELECT SUM(quantity) FROM stock)` retried until `innodb_lock_wait_timeout`, and then got 1213.

**Cause.** The victim was always the request that closed the cycle. The subquery's scan reaches a new row whose writer already waits for an earlier one, so the scan closes nearly every cycle.
Since [the backoff](bug-autocommit-statement-gets-deadlock-error.md), the writers also run freely between its attempts.

**Fix.** Once a statement has lost 40 deadlocks, the other transaction is the victim, unless that has lost more. An earlier priority would fail transactions that a retry spares.

| Four deleting sessions for 10 s, 5,000 rows, a timeout of 8 s, four runs on a loaded machine | Successes | Errors 1213 | Longest statement | Writers' errors 1213 |
|---|---|---|---|---|
| Before | 6 to 7 | 2 to 3 | 8.9 to 9.6 s | 11 to 19 |
| After | 16 to 19 | 0 | 3.2 to 3.3 s | 204 to 242 |

With 30 rows, MySQL 8.4 completed 663 statements, the longest in 2.9 s, and failed 13,351 of 13,504 writers.

**Test.** `FalseDeadlockTest.failsOtherTransactionOnceAutocommitStatementHasLostManyDeadlocks`.
