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
  45 µs each, see `sql-execution.md`). The price is that a waiter can be overtaken, [for 250 ms](bugs/bug-lock-waiter-starves.md).
- **Scans did not merge pending images.** That would need a sorted, shared structure for every index, updated by every
  write. A scan locks the rows that it finds in applied data, and repeats if one has changed. The first version repeated
  at the first changed row, which is quadratic under concurrent writes; the second locked all candidates first.
  Both missed inserted rows, and [range locks](range-locks.md) replaced them.
- **Step-down discards the epoch's lock table as a whole,** so no cleanup of individual transactions can be missed.
- **The write gate counts a transaction from its first lock until its entry is applied.** No entry for an old layout
  can then follow a schema change, so apply never rejects an entry that later pending images depend on.

## Hot rows in multi-statement transactions

A transaction holds a hot row's lock while its reply waits for the previous holder's commit, and then for its remaining round
trips. Once a migration lengthens that hold beyond the row's arrival interval, all connections queue behind the row. This was
the worst of the benchmark's variants: write p99 reached 2.9 and 4.9 s where autocommit writes stayed below 80 ms.

`bench main-job --no-faults --no-verify --rows 1000000 --writes-per-second 5000 --reads-per-second 3000 --writes-per-transaction 3`,
with five nodes and the client on one 8-core virtual machine, alternately:

| The reply to a write in a transaction waits for | Write p50 during the migration (ms) | p99 (ms) |
|---|---|---|
| The apply of the previous commit | 3.9, 8.1, 6.6 | 53, 1,298, 322 |
| **Its acknowledgement** | 4.8, 6.8, 3.8 | 156, 380, 31 |
| Nothing | 6.0, 5.7, 4.9 | 69, 47, 129 |

The ranges overlap, so the gain of the chosen option is likely but not established. It keeps every guarantee, because the
transaction's next read waits for all acknowledged writes. Not waiting has the best tail and was rejected: the count of affected
rows, or `LAST_INSERT_ID(expression)`, would reveal a write that may still be lost. One row therefore takes at most one
multi-statement transaction for each commit round trip.

A locking read and a write that changes nothing now also wait only for the acknowledgement. Apply may be deferred by 8 ms, for
which they would otherwise hold their locks.

A commit also waited up to 1 ms for its batch to fill. It is now sent at once if a transaction waits for one of its locks.
`bench load --rows 1000000 --writes-per-transaction 3 --writes-per-second 24000` on 32 vCPUs, alternately:

| | Transactions/s, of 8,000 offered and any backlog |
|---|---|
| Before | 7,460; 7,450; 7,060 |
| **Sent at once** | 8,120 (the load was held after 2 s); 8,470; 8,660 |

The peak load needs 10,000, so **it is still not held in transactions of three writes**, and a network lengthens every hold. One more
option was not built: answering an `UPDATE` early if its reply is the same on the committed and on the pending image. We estimate that it
would halve the hold, but the reply itself tells an application that the previous holder has committed.

## Transactions are slower than in 0.2.0

`bench load --rows 1000000 --writes-per-transaction 3` on 32 vCPUs offers 10,000 transactions/s. Release 0.2.0 was faster in each of three comparisons, and **the cause was not found.**
The lock table, the flush and the order of the replies had not changed. The remaining suspects are fewer active event loops, and statements that cost more processor time. The disk was not excluded.

Two waits within the hold were removed. Each reply still follows the commit of everything that its statement has read.

- **A batch that fills.** A commit was sent at once only if a lock already had a waiter. The holder of a hot row that then wrote another recently changed row, or no row, waited up to 1 ms.
  Such a statement now flushes the batch, unless the entry has left it. That can cost an fsync, so an autocommit statement does not.
- **The previous holder's event loop.** Its acknowledgement reached the next holder through both sessions' loops. The replication thread now releases the dependents.

Each figure is one short run. The host withheld the seconds in brackets, and the rates follow those more than the code, so **no change has an established gain,** and the first was not timed alone.
The seed matters too, because it sets the hottest row's position in each transaction.

| Transactions/s | Random seeds | `--seed 1` |
|---|---|---|
| 0.2.0 | 9,420 [0.5] | 6,755 to 8,282 [11] |
| Before | 6,941 [4.2] | 5,202 to 6,190 [77] |
| **Both changes** | 7,883 [1.0] | 4,264 to 6,344 [111]; 6,443 [56] |
| Also no further batch for 1 ms after a flush, whose fsync the next holder would wait for (`f72269e3`) | 8,073 [1.7] | |
| Both changes, and all event loops active while 64 sessions wait for locks (`473a8c55`) | | 2,475 [166] |
| All four (`cbed4980`) | | 7,048 [31] |

The last two changes were not kept, because they also affect other load. The peak load is still not held. Next, repeat these runs with one seed on a quiet host, and trace the steps of one hold.
That trace, and the early answer that was then built, are in [hot-row-transactions.md](hot-row-transactions.md).
