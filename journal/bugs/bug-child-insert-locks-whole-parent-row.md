# A child's insert locks the whole parent row

Open. A model that tested transactions found it: `transactions/child-insert-locks-whole-parent-row`.

Two transactions each inserted a child that references a secondary unique key, and then updated another column of the parent. One got 1213; InnoDB commits both.

**Cause.** The check locks the parent's row instead of its key.

**Failed attempt.** In b10f853d the check locked only the key, and a statement that could remove a referenced key locked it together with each row. That [lost children](bug-parent-lock-admits-child.md), and was undone.
A fix needs every locking read through the referenced index to keep that index's key, in large transactions too.

**Test.** `FalseDeadlockTest.locksOnlyReferencedKeyOfParent` is an expected failure.
