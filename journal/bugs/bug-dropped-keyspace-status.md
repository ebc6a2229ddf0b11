# A RocksDB status escaped its handlers

A model that reviewed the store found that RocksDB's Java binding has no code for the status `ColumnFamilyDropped`, and throws
`IllegalArgumentException` instead of `RocksDBException`.

**Effect.** When a keyspace was dropped while `TombstoneCompactor` changed its options, the rest of that round was lost, so a full disk
got its space back later.

**Fix.** Options change under the monitor that a drop holds, and not at all for a dropped keyspace. `FileIngester` reports the status as
a `StoreException`; no caller is known to reach it.

**Test.** `TombstoneCompactorTest`.
Without the fix it failed with "Illegal value provided for Code (14)".
