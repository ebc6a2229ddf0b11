# One deadlock uses up an autocommit statement's retries

Fixed. A model that tested recorded histories found it: `history/autocommit-statement-gets-deadlock-error`.

An autocommit `UPDATE` of three rows got 1213 in about a third of the rounds in which it closed a cycle.

**Cause.** Each of its 16 retries began at once, took the released row before the signalled waiter ran, and closed the same cycle.

**Fix.** `DeadlockBackoff` delays each retry, from 0.25 ms to 50 ms, and retries until `innodb_lock_wait_timeout` has passed. Handing the lock to the waiter would not cover range locks or shared locks.

**Test.** `FalseDeadlockTest.repeatsAutocommitStatementAfterEachDeadlock`.
