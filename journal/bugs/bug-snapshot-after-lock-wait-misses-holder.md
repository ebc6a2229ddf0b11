# A snapshot after a row lock wait lacks the holder's commit

Fixed. A model that tested recorded histories found it: `history/snapshot-after-lock-wait-misses-holder`.

At `READ COMMITTED`, `UPDATE orders SET total = (SELECT SUM(...))` waited for a transaction that added an item, and then overwrote its total with 0.

**Cause.** The holder released its locks when it submitted its commit. The waiter had confirmed its read before the wait, and opened its snapshot before that commit was applied.

**Fix.** `ReadValidator` makes a snapshot that follows a lock wait for those commits, and restarts a statement that read before its wait; see [statement waits](../statement-waits.md). A query's snapshot now also follows its `GET_LOCK`.

**Test.** `StatementWaitTest.seesCommitOfRowLockHolder`, `seesWriteThatWasAcknowledgedDuringWait` and `seesWritesOfNamedLockHolder`.
