# DDL changed a table that had been renamed meanwhile

**Found by** a model that checked recorded client histories.

**Symptom.** `TRUNCATE`, `DROP` or `ALTER TABLE orders` waited for a lock while its holder rotated the table, and then emptied, dropped or
altered `archive`. Without locks, a `RENAME TABLE` within one commit round trip had the same effect.

**Cause.** `DdlExecutor` resolved names to table ids before it waited, and nothing excluded other DDL between the plan and the entry.

**Fix.** A DDL statement plans and commits under one fair mutex (`SchemaLock`), which a table lock also needs in order to begin. A statement
that meets another session's lock releases the mutex, waits while holding nothing, and starts again. Cut-overs do not take the mutex, so
schema holds of one table now exclude each other, and the statement starts again if the catalog changed before its holds drained. A queued
migration is rolled back with 1146 if its table has lost the name in its statement; the layout version in its start entry covers the rest.
`LOCK TABLES` resolves its names again once it has its locks.

Rejected: a name check in apply, which would change the effect of old entries; and one exclusive hold for each table, which leaves absent
names (`IF NOT EXISTS`, names of `CHECK` constraints) unprotected.

**Cost.** The DDL statements of a group commit one at a time, and `LOCK TABLES` waits for those ahead of it. An `ALTER TABLE` leaves the
mutex once its migration is submitted. No format changes.

**Tests.** `ConcurrentDdlTest` and `AlterLockIT`, which fail at 6b45cd6. `TestEngine` lost its own copy of the holds, because the executor now takes them.
