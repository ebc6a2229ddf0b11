# Another migration passes the lock on a child

Fixed. A model that tested the core found it: `cut-over-passes-lock-of-child`.

While the holder of `orders WRITE, items READ` altered `orders`, an operator's migration of `items` cut over. The holder read two values of one row under its lock.

**Cause.** The `ALTER TABLE` opened the locks on all children to every migration, in case its own cut-over needed them.

**Fix.** Each hold now names the table that is migrated, and the session's locks admit only holds for the table that it alters.

**Test.** `AlterLockIT.holdsMigrationOfChildWhileHolderAltersParent`.
