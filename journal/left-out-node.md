# A left-out node that keeps applying

## Problem

A node that was not ready stopped applying at the cut-over. With hours of build left it gathered 28 GB of log an hour, which it could not trim,
and all of its tables fell behind.

## Options

| | Into the build | Beside the build |
|---|---|---|
| A later write goes to | The delta or the shadow table, like a converted one, in unstarted ranges too | A keyspace of its own, as finished index entries; a key is stored once |
| At the end of the build | Nothing is left | The staged entries are merged, in steps of 4,096, with a frontier below which writes are direct |
| Changes to the build | Capture, digests, conflicts, key owners, copied and kept indexes, and a reordered key, whose source key a new row image lacks | None: its source has stopped changing |
| A build that fails, or is deleted for space | Takes the only copy of the writes with it, so only a snapshot helps | Is repeated |

Only the second was built, for the last two rows. It costs a step that grows with the distinct keys written since the cut-over. That step is
bounded in each pause and continues after a restart, but the node serves current data later than it would with the first.

## Decisions

- **Verification.** Each write adds the hash of its new entry to a checksum and subtracts that of its old one. The merge subtracts what it finds
  staged and adds what the build stored under that key. The sum ends at 0 only if no record is lost, stale or extra, and the built entries are the
  ones that the primary changed. That costs one read for each entry, on eight threads. A
  difference causes a snapshot.
- **The safe view is the default.** `Store.openReadView` stays at the version before the cut-over, and only builds ask for the latest one. After a
  restart that version is gone, and an empty one with its index keeps the node below its read barrier.
- **A short wait first,** at that time of one second. A new primary that replays a cut-over needs its resumed build for a moment. With staged writes it would have to
  step down.
- **No replay for a build with staged writes.** Its manifest can be ahead of the flushed index, and it would wait for a commit index. The only
  survivor of a group would never get one, because it cannot be promoted. Found by reading.
- **A snapshot stops apply,** durably, because it cannot replace tables with a higher index.

## Measured

Thread CPU time on one store with the small profile and 1 million rows of 200 bytes, after 200,000 uniform updates of an indexed column, three rounds:

| Step | Time |
|---|---|
| Staging a write | 5.4 to 6.3 µs |
| Merging an entry, on the apply thread | 2.5 to 2.6 µs |
| Reading and hashing its built entry, on the other threads | 4.4 to 4.8 µs |

The first version made those reads on the apply thread. In the main job with 1.5 million rows at 8,000 writes/s, a replica that returned after the cut-over
merged 371,000 entries in 5.2 s with that version, and 328,000 in 4.2 s with this one. Those are single runs on a host with a load average above 60, and show
no difference. A table larger than memory was not measured then.

## Why a cold node needed 50 s

In [run F](time-breakdown.md) a replica finished its build 6.4 s after the cut-over, and then merged 2.25 million entries for 44 s.

- **The merge chases the writes.** Those ahead of its frontier are staged too. With `w` new entries and `r` merged ones a second, a wait of `t` ends at about `t * exp(w / r)`.
- **Each entry costs a cold read,** about 35 µs of processor time. The first guess was that eight readers wait for the disk. The samples show one or two of them doing so, and three waiting for a core.
- **Stale reads took the cores.** Worker threads, which serve reads that lookups cannot, used 2 cores on that node, and the merge at nice 10 got 0.5.

Reads see the same state whether apply is blocked or stages, and a replay needs no reads. So apply now stays blocked while the build is expected to end within 30 s of the cut-over.
That decision is first taken after 3 s, because the estimate restarts when pacing ends. The gain has not been measured on a cold node.

A longer absence still pays for the merge. The reads could be avoided by looking each key up among the staged writes, so that the checksum covers only those. That
gives up the comparison with the built entries, and was not built.

## Rules and constants at commit 76fbdddb

| | The node |
|---|---|
| Log | Acknowledges it, and waits for a build that ends within 30 s. Otherwise, after 3 s, it applies and trims it, stages the writes to the migrated table, and merges and verifies them after the build. |
| Reads | Serves all tables as they were before the cut-over, as a lagging replica that routers avoid. `status` shows that applied index. After 30 s, or a restart, it serves none. |
| Roles | Votes, but is never primary, the source of a snapshot or backup, part of a consistency check, or ready for another cut-over. A second migration waits until a majority has both tables. |
| Later migrations | Delays the start of each further build by up to 2 s while its own builds advance, so that it can catch up with successive migrations. |
| Apply waits | At further DDL on that table, at a second cut-over for which the node is not ready, and before group version 2 at the cut-over itself. |
