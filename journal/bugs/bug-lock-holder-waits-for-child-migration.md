# A lock holder's ALTER TABLE and a child's migration wait for each other

Fixed. A model that tested the core found it: `lock-holder-waits-for-child-migration`.

The holder renamed a referenced column, whose cut-over waits for the child's migration. That one needed a third table, which the holder had locked. Neither ended.

**Cause.** The holder admitted migrations only to the altered table's direct relatives.

**Fix.** A cut-over that waits for a child's migration passes its admission on to that migration, for [all of the holder's locks](bug-cut-over-passes-lock-of-child.md).

**Test.** `AlterLockIT.runsMigrationOfChildForWhichHolderWaits`.
