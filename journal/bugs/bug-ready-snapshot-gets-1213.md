# A read-only transaction got 1213 at a cut-over, although its node had been ready

A model that tested migrations took snapshots just after inserts, while `ADD UNIQUE` was ready. About half of them got 1213 after the cut-over.

Each write of a new unique key queues a check for up to 10 ms. A node with such a queue is ready, but its snapshots had the shadow
table only while the queue was empty.

Every snapshot of a ready node now has the shadow table, with a `PendingCheck` of the suspects that were queued at that point. A
transaction runs it on its own snapshot when it first reads the new layout. Checking on the apply thread was rejected, because
every write would wait for a seek. The later result of the queued check cannot be used: a duplicate may exist only in that snapshot.

A snapshot that has a duplicate, or lacks a row whose repair is still queued, gets 1213 as before; that node was not ready then.

`ShadowBuilderTest.servesASnapshotWithAnUncheckedWriteUnlessThatIsAConflict` failed without the fix.
