# Row locks and pending images

## Problem

One row takes about 1,800 of 30,000 writes/s, more than one for each commit round trip. Locks must be released before
the commit, and yet no reply may reveal a write that is then lost.

## Decisions

These were made by analysis and checked by `PendingImageTest` and `ConcurrentWriteTest`; the rejected options were not
built or timed.

- **One object for a key's lock, pending image and uncommitted value.** Separate maps would need three lookups for each
  key, and an ordering rule between them. Unique index keys use the same object, so a pending delete frees its keys.
- **Every lock of a commit carries that commit, also a lock on an unchanged row.** Applications lock a parent row as a
  mutex and then write other rows. The next holder's reply must wait for that commit, or its plain reads miss those rows.
- **A released lock goes to the first request, not the longest waiter,** and a request spins for 30 µs before it moves
  to a worker. Handing the lock to a parked thread would cost each later writer of a hot row a thread wake-up (about
  45 µs each, see `sql-execution.md`). The price is that a waiter can be overtaken until its timeout.
- **Scans do not merge pending images.** That would need a sorted, shared structure for every index, updated by every
  write. A scan locks the rows that it finds in applied data, and repeats if one has changed. The first version repeated
  at the first changed row, which is quadratic under concurrent writes; it now locks all candidates first.
- **Step-down discards the epoch's lock table as a whole,** so no cleanup of individual transactions can be missed.
- **The write gate counts a transaction from its first lock until its entry is applied.** No entry for an old layout
  can then follow a schema change, so apply never rejects an entry that later pending images depend on.
