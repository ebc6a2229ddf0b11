# Scans of deleted rows blocked the event loops

**Found** by a model that tested the limits. The script is `limits/deleted-rows-block-event-loops`.

**Symptom.** After 2 million rows of a queue table were deleted, its polls took a second each, and point reads of another table took seconds.

**Cause.** RocksDB skips all tombstones within one step of a cursor, which counted as one row, so the statement stayed on its event loop.

**Fix.** The cursor of a statement on an event loop skips at most 4,096 entries in one step, and then moves the statement to a worker. That covers plain scans, locking scans
and the choice of an index.

**Limits.** The polls themselves stay slow until a compaction, and keep their worker slot meanwhile. Many runs that are each below the bound can still add up on an event loop.

**Test.** Four cases of `DeletedRowScanTest` failed without the fix.
