# Lookups in a large transaction exhausted the heap

**Found by** a model that tested the limits (`limits/uncommitted-index-keys-exhaust-heap`).

**Symptom.** A transaction of 90,000 rows that then searched each of 20 indexes ended the primary at about the 16th.

**Cause.** The first scan of an index, by any transaction, sorted the keys of all written rows into a tree that nothing counted.

**Fix.** `UncommittedRows` charges the trees to the shared pool, outside its headroom. When that refuses, it discards the least recently used tree that the owner's statement is not reading, and gives the scan error 1197 only if none is left.
Charging the transaction's own account was rejected: other sessions' scans would fail its writes, and the limit of rows would depend on the indexes that it reads.

The first version passed the script with error 1197 at the fourth index: once the pool was down to its headroom, the account refused even the chunks that it already held. The test's trees were too small to show that.

It also gave other sessions' small writes error 1197, or made them sort again for each statement, as a model that tested the fix found (`large-transaction-fails-small-writes`).
Their scans now discard nothing, and read the rows that do not fit one by one.

A transaction that alternates between more trees than fit sorts one again for each statement.

**Tests.** `UncommittedRowsTest`.
