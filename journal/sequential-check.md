# Comparing indexes with rows, without lookups

## Problem

`group check` looked up every row in every index, and every index entry in the table. With evicted files that compared 2,600 entries a second, which is 40 days for
3 billion rows with three indexes. The comparison between nodes was already sequential, and finds every difference between them. The lookups add only what all nodes have wrong alike.

A backup compares a copy's indexes by sums of hashes, but it has the whole table at one log index. A live table changes between the scan of a row and that of its index entry.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| One view for a whole table | Pins the replaced files of hours of compactions. |
| Concurrent or sorted lookups | Still a read for each entry of an index whose order is unrelated to the rows. |
| Sort the required entries as a build does, and merge them with the index | Locates at once, but writes every index again, and must follow the writes too. |
| Sums by bucket, which ignore the buckets that a write has touched | After a minute of writes no bucket is left. |
| **Sums that follow the writes** | An *audit*: 8 KiB for a table, and no view beyond a step. |

## Design

An audit has a frontier in each index. It adds the hashes of the entries that the scanned rows require, and subtracts those of the scanned entries. A write that adds or deletes an index entry matters
only if exactly one of the row and the entry is behind its frontier. Apply has already encoded that key, which ends with the primary key, so it only queues a copy. The check's thread applies the queue up to
the index of the view that it is about to scan.

| Question | Answer |
|---|---|
| Apply passes a view's index before the request for a scan arrives | The sign of the view's id starts the recording, at exactly that entry. Background steps record nothing. |
| A step is repeated, or nodes end a range at different keys | A frontier is local and only advances, and a scan adds only the keys from there on. |
| A node restarts, misses a range or queues over 64 MiB (or an eighth of its heap) | Its audit ends without a result. One node's suffices, because ranges in which nodes differ are still examined by lookups. Without any, the command audits the table again, and after three audits uses lookups. |
| The sums differ | They are kept in 1,024 buckets. A second scan looks up only the entries of the differing buckets, and yields the same findings as before. Thousands of defects on all nodes alike make that as slow as it was. |
| A write has a wrong image, or repairs a damaged entry | A bucket can differ without a defect, which costs that second scan. A sum alone never yields a finding. |
| An open `index_mismatch` | Only the second scan may end it. |
| Nodes of 0.2.0 | They would end ranges at other keys, so a group below version 4 uses lookups. The digests are unchanged. |

**Pacing.** A build's meter sleeps inside its task, for seconds after a promotion. Here that would hold a view, and exceed the 5 s in which a node must answer. A node therefore charges a finished range to the pacer and
the disk scheduler, and returns the delay. The primary waits for the longest one, outside the step if it exceeds 40 ms. The pacer has the primary's write latency only during migrations; otherwise it follows read latency and apply lag.

**Not in the worker.** The scan uses the build's RocksDB cursor in the node. The worker's direct reader needs a keyspace's only write tracker, which a migration of the same table holds. It would also check the files
instead of what RocksDB serves from them. A check thus uses at most one thread on each node.

## Measurements

Three nodes with 1 GiB, 3 million rows with three indexes, 2,000 writes a second, and table files that are evicted from the page cache every 0.3 s.

On a machine with a load average of 170, one run gave 500,000 entries a second with cached files and 377,000 with evicted ones. The scanning thread used 0.5 to 0.6 µs and 0.01 read calls for an entry.
**No run on a quiet machine was available,** and the 2,600 are from another day's loaded machine. The effect on clients' latency was not measured.

## One check for a backup: reverted

A backup runs a whole check before the copy, to choose its source, and one after it. In `e0181474` the first stopped after a million entries. Alone, the second would confirm a damaged copy whose source was repaired meanwhile,
so the command also requires that no snapshot has replaced the source's tables. After a fault, the next attempt checks everything first, which lets `--allow-unconfirmed` end with a copy.

**It was reverted, because it weakened the verification of a backup:** damage that a client overwrites between the checkpoint and the comparison of its range was missed only if it had arisen after the first check. With it, older damage could be missed that way too, unless the copy's indexes show it.
Comparing the copy's own digest would close that gap. The other nodes would have to compute theirs for the checkpoint's index, by following all row changes as an audit follows keys. That is not built.

## An early pass under traffic

A promotion or a snapshot requests a pass. In a group with traffic that took the usual 2% of a thread. It now takes up to 20%, and each range is charged to the pacer and the disk scheduler, as in a command. It keeps its sample of lookups.

| Condition | Why |
|---|---|
| Two minutes after the promotion, the start or a migration's end | Caches are cold and compactions are due. |
| No migration is unfinished, even a paused one | It would take the build's budget, and an operator pauses to relieve the group. |
| Not for a group's first primary | It has no older tables. |

The unit tests cover the schedule. In one run on a loaded machine, with five nodes, 1 million rows with three indexes and 2,000 requests a second, the pass ended about 190 s after a switchover.
**There was no control, and its effect on clients was not measured.**
