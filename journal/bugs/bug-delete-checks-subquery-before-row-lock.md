# A DELETE checks its subquery before it locks the row

Fixed. A model that tested transactions found it: `transactions/delete-checks-subquery-before-row-lock`.

At `READ COMMITTED`, a purge of carts without items cascaded over 103 of 1,412 acknowledged items.

**Cause.** `LockingRead` evaluated the subquery on an unlocked row, and afterwards checked only that the row itself was unchanged.

**Fix.** The scan locks each row first, and releases it if the subquery rejects it or a sort under a `LIMIT` discards it. Evaluating the subquery twice would have repeated its side effects.

**Failed attempt.** The first version kept the locks of 56 unselected rows when the statement moved to a worker, because the next attempt did not count them as its own.

**Test.** `StatementWaitTest.locksRowBeforeItsSubqueriesRun` and `keepsOnlyLocksOfSelectedRows`. `JoinAdmissionTest.evaluatesResidualAgainForRowThatChangesBeforeItsLock` required the bug: that another
session can change the row while the subquery waits. `keepsRowUnchangedWhileItsResidualWaits` replaces it, with the same statements.
