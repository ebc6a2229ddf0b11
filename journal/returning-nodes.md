# Nodes that return during a long copy

## Problem

The first [long copy](separate-machines.md#the-long-copy) lost 56 points of progress with a snapshot, reached 4.3 times the table
on one disk, needed 65 s to refill an erased node, and served reads that were 49 s old.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When is a returning replica current? | Its own apply lag, with a timeout of 30 s; the time that it takes to apply a commit index of the primary | The second. A replica learns a commit only with its entries, so its own lag hides what it has yet to receive, and the timeout expired during a snapshot. |
| When does a running replica stop serving? | At any lag; only after 3 s of silence in which it missed 10,000 entries | The second. One large transaction or a slow failover would otherwise stop the reads of all replicas together. |
| When is a received build verified? | Before the copy continues; after it; beside it | Beside it under a row limit, with the workers that the limit leaves idle. The source's digest then has a gap between two frontiers. Without a limit it comes first, and progress shows its cost. |
| What does the row limit apply to? | Each node; the most advanced node | The second. With the first, every restart and absence stayed a deficit, and the node was left out in the end. The others follow at a bounded multiple, and stop at the leader's last report. |
| What bounds the files that a checkpoint pins? | A new checkpoint when they exceed a budget; no compactions during a transfer; releasing received files and sending pinned ones first | The last. The first never ends if compactions are faster than the transfer, and the second fills level 0. |
| Where does a snapshot with a build fit? | Beside the old tables, at up to three times their size; in their place | In their place, once the log is reset and a source has answered. Neither reads, a promotion nor `group recover` can use such tables. A start accepts empty tables in that state, so the node keeps its vote. |
| What does a restart estimate the total from? | The table's size; the estimate in the manifest | The manifest. The table's size includes the rows that were appended since the start, which no scan has to copy. |

The 65 s match the transfer's floor of 32 MiB/s, but the cause was not observed. An erased node has no fsync latency to compare with,
and assumed 1 ms, so a mean of 2 ms already lowered the rate. The tolerance is now 5 ms instead of 0.5 ms.

## Check

`bench long-copy --rows 600000 --duration 4m --memory-profile SMALL --writes-per-second 8000 --reads-per-second 500`, on one loaded
machine, one run each. A transfer takes 3 to 7 s there, so the run shows neither pinned files nor stale reads; `ReadGateTest` and
`SnapshotTransferTest` cover those.

| | Before | After | Limit |
|---|---|---|---|
| Progress lost by a restart (points) | 22.9 | 0 | 1 |
| Progress lost by a snapshot (points) | 7.8 | 0 | 2 |
| Files over the table's size | 2.87 | 2.06 | 2.3 |

A later run, beside other tests and with the generator late, lost 3.6 points with a snapshot and reached 2.75 times the table. A source
had been killed during both transfers. Its receiver went on to the next peer at once, because the list of sources predated the partial transfer, and the
abandoned checkpoint pinned files for minutes. The receiver now waits for the restart and releases what it abandons, and a source limits what an idle checkpoint
pins. The 3.6 points are the 8 s that the snapshot took, which the node had not made up when it first served reads. The next run had 1.2 points and 2.14.

On separate machines, with 10 million rows in 12 minutes at peak load and before those corrections, apply lag p99 was 21 ms and restarts lost nothing. But a snapshot
took 90 s at 65 MB/s, and its receiver was 18.5 points behind when it served again. It kept only one task open, as its row limit implied, and each step
of a task waits for a large batch of the replay. The number of open tasks now follows the rate of the catch-up; that was not measured there. All five
nodes reached about 2.5 times the table, so snapshots are not the cause of that, which was not found.

In the first 200 s of `bench changes --rows 200000` at 1,000 writes/s, 0.1.0 left out a healthy node in 12 of 14 cut-overs, and this version in 1 of 10.

A restart forgets how far its last task took the build ahead of the limit, and the other nodes then follow. That is at most one task,
which was 5 points of this small table.
