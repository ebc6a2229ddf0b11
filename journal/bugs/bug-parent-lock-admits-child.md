# A parent that is locked through its referenced index admits a child

Fixed, and never released. A model that tested the lock fixes found it: `parent-lock-admits-child`.

A transaction locked a parent with `FOR UPDATE`, counted no children, and deleted it. The cascade removed a child that another session had inserted in between.

**Cause.** To remove a [false wait](bug-child-insert-locks-whole-parent-row.md), the child's check locked only the referenced secondary key. A scan at `READ COMMITTED`, and a lookup in a large transaction, keep only the row's lock.

**Fix.** The check locks the parent's row again, which every exclusive lock of the parent excludes. The false wait is back.

**Test.** `FalseDeadlockTest.addsNoChildToLockedParent` and `addsNoChildToParentThatDeletionHasSelected`.
