# LOCK TABLES omits the tables that foreign keys reach

Fixed. A model that tested transactions found it: `transactions/lock-tables-omits-related-tables`.

Under `LOCK TABLES orders WRITE`, a reader of `items` saw one cascade without the next, and another session could lock `items` against the holder.

**Cause.** Only the named tables were held.

**Fix.** `ImplicitTableLocks` follows the keys as MySQL does. Each table gets one hold, in its strongest mode. The holder's own `ALTER TABLE` passes the implicit holds.

**Test.** `ImplicitTableLockTest`.
