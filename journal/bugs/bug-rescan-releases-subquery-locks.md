# A repeated scan releases the locks of its subquery

Fixed. A model that tested transactions found it: `transactions/rescan-releases-subquery-locks`.

At `READ COMMITTED`, a balance was spent twice although `EXISTS (... FOR UPDATE)` had locked it.

**Cause.** After a repeated scan, `LockingRead` released every lock since its start except those of the selected rows.

**Fix.** `RowLocker.releaseOtherRows` releases only locks of the scanned table, and none if a subquery has read that table with locks meanwhile.

**Test.** `StatementWaitTest.keepsLocksOfSubqueryAfterRepeatedScan`.
