# An insert keeps its id across a disk read and LOCK TABLES

Fixed. A model that tested storage found it: `storage/suspended-upsert-overwrites-row`.

While an upsert waited for the disk, another session locked the table, inserted `MAX(id) + 1` and unlocked it. The upsert overwrote that row: 93 of 2,048 were lost.

**Cause.** `RetainedIds` kept the reservation, although the suspended statement had left the write gate.

**Fix.** The [restart at a collision](bug-waiting-upsert-overwrites-row-with-its-id.md) covers it. `RetainedIds` also drops a reservation once a `WRITE` lock has begun, because an index that is not unique shows no collision.

**Test.** `StatementWaitTest.generatesNewIdIfItIsTakenDuringDiskRead`.
