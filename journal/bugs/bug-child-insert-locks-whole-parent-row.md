# A child's insert locks the whole parent row

Fixed. A model that tested transactions found it: `transactions/child-insert-locks-whole-parent-row`.

Two transactions each inserted a child that references a secondary unique key, and then updated another column of the parent. One got 1213; InnoDB commits both.

**Cause.** The check locked the parent's row instead of its key.

**Fix.** It locks only the key. By itself that would bring back the [lost children](bug-delete-checks-subquery-before-row-lock.md) of a purge, whose row lock no longer excludes them.
So a statement that can remove a referenced key locks it together with each row.

**Test.** `FalseDeadlockTest.locksOnlyReferencedKeyOfParent` and `addsNoChildToParentThatDeletionHasSelected`.
