# One scheduler for background disk I/O

## Problem

Builds, snapshots and compactions shared the disk with the log's fsyncs and with cold reads, under three unrelated rules. One thread wrote all build files, the pacer
took processor time away when fsyncs were slow, transfers had a rate of their own, and compactions had none. A build's reads were not limited at all. A
[worker process](build-worker.md) cannot use a shared thread, and must not hold a turn while it is starved.

## What delays an fsync

`bin/disk-probe 1.5` at commit e12dea57, on a quiet 32-core virtual machine with ext4 (no journal, `discard`) and `mq-deadline`. Five threads sync 8 KiB each,
two read 4 KiB at random, and five do the background work, with direct requests of 128 KiB unless stated. Ranges of three runs.

| Background work | MiB/s | Sync p50, ms | Sync p99, ms | Read p99, ms |
|---|---|---|---|---|
| None | | 0.26 to 0.31 | 0.5 to 0.7 | 0.2 to 0.3 |
| Overwrites | 300 | 0.28 to 0.38 | 0.7 to 1.0 | 0.3 to 0.4 |
| New files | 300 | 0.25 to 0.33 | 0.7 to 1.0 | 0.4 to 0.6 |
| The same, deleted again | 300 | 0.29 to 0.33 | 0.7 to 0.9 | 0.3 to 0.5 |
| New files, requests of 32 KiB | 300 | 0.34 to 0.42 | 0.8 to 1.0 | 0.4 |
| **New files, requests of 1 MiB** | 300 | 0.26 to 0.30 | **2.3 to 3.2** | 1.5 to 2.5 |
| New files | 600 | 0.34 to 0.64 | 0.8 to 1.4 | 0.4 to 0.6 |
| New files, no limit | 1,190 to 1,600 | 1.0 to 1.4 | 1.9 to 2.9 | 0.5 to 0.6 |
| **The same, deleted again** | 1,000 to 1,290 | 1.0 to 1.4 | **12 to 28** | 0.7 to 5.3 |
| Reads of 256 KiB | 600 | 0.35 to 0.45 | 0.9 to 1.0 | 0.5 |
| The same, no limit | 2,220 to 2,300 | 1.2 to 1.6 | 2.3 to 2.6 | 0.8 |

Small requests below half of the device's bandwidth are almost free. Large requests and bursts of deletions are not, and the former queue used requests of up to 1 MiB.
A read costs the device about half of a write, and a deletion a fifth.

**Wrong guess:** that new or discarded blocks cause the [slow state](collapse-at-10-million-rows.md). They cost a quarter of the bandwidth, and nothing at a moderate rate. No variant
reached that state in its 1.5 s; it takes [several GB](#measurements).

## The idle class starved compactions of the disk

Linux derives a thread's I/O class from its scheduling class. `mq-deadline` holds idle-class requests while any other is in flight, for up to 10 s, and a cold node
nearly always has a read in flight. The floor of processor time could not see this, because such a thread is not runnable. Two threads beside twelve readers, one run each on a
loaded machine (commit 73818de7):

| Their class | Writes, MiB/s | Reads, MiB/s |
|---|---|---|
| Normal | 496 | 578 |
| `SCHED_IDLE` | 120 | 111 |
| `SCHED_IDLE` with the best-effort I/O class | 415 | |

`SchedulingClass.IDLE` now sets that I/O class. The idle I/O class is thus no substitute for a scheduler either: it has no floor.

## Design

`IoScheduler` has one rate, which it adjusts every 100 ms, and gives out credit in bytes.

| Question | Choice | Why |
|---|---|---|
| Turns or credit? | Credit, as a delay | A starved or stopped holder delays nobody. The depth is then the number of tasks, not one, but their requests are spaced out. |
| Which signal? | The means of the fsyncs and of the asynchronous reads | An interval has too few samples for a p99. The former pacer held builds for tails that the hosts caused. |
| Which limit? | 1.25 times the baseline, plus 0.4 ms; below 256 MiB/s that allowance grows in inverse proportion | 0.6 ms more for an fsync had raised write p99 by a sixth ([background-scheduling.md](background-scheduling.md)). A low rate is less likely to be the cause. |
| The baseline | It rises only while builds and transfers are at the floor of 32 MiB/s or below | A long build cannot raise its own limit, and a disk that has become slower is accepted after a while. |
| A build's reads | The thread's block count from `getrusage`, each millisecond | It is exact, covers RocksDB's iterators and read-ahead, and charges no cache hit. Passing a budget into each reader was begun and dropped. |
| Compactions | Requests of 128 and 256 KiB, but no limit | A limit [made things worse](#measurements); [a later one](build-pacing.md) spares bulk loads. |
| Flushes | Requests of 128 KiB, but no limit | Apply waits for them. |
| Deletions | Sorted runs take credit. RocksDB keeps its own 256 MiB/s in steps of 4 MiB. | That rate already did no harm, and a lower one keeps space in use. |

Snapshots, and backups at their source, draw on the same credit. Their former limit allowed 5 ms more for an fsync, so they now yield sooner. The pacer has no disk signal any more;
`PacerTest` and `TransferPacerTest` lost their cases for it to `IoSchedulerTest`.

The first draft had two faults that a simulation showed. With the allowance also growing at the floor, the baseline rose just enough to leave the floor, and the rate then stayed at 53 MiB/s
on a disk that was no longer slowed by it. And with compactions counted as background work in the baseline's rule, a node that always compacts never renewed its baseline.

A limit on RocksDB's reads is not free for flushes, as commit 6be59460 assumed: each reads about 17 KB of its new file. That commit's test passed only by waiting for 35 s.

## Measurements

With 32 million rows on five separate machines at peak load (297387df, one run, together with other changes), the migration finished for the first time. The scheduler's rates after it were 190 to 850 MiB/s;
those during it were not recorded, and the processors were saturated. The files of four nodes peaked at 17.4 to 17.8 GiB, or 2.1 to 2.2 times the loaded table. The fifth, with its [backlog](compaction-cost.md), reached 19.0 GiB, or 2.3 times.

**The first version was a regression on one machine.** It also limited compactions, to what the other work left, but at least 32 MiB/s plus a tenth of their backlog each second, doubled for each file in level 0 above five.
`bin/measure-disk --rows 10000000 --no-faults --no-verify`, alternating, on a quiet 32-core machine:

| Commit | Rows/s | Write p99 before → during, ms | MiB/s written in the 12 s before the migration |
|---|---|---|---|
| 3811d52e, no scheduler | 241,000; 399,000; 343,000 | 11 → 3,236; 6 → 1,485; 6 → 3,131 | 190 to 370 |
| 45c1f6ae, the first version | 214,000; 201,000; 210,000 | 7 → 5,314; 7 → 6,161; 21 → 9,068 | 420 to 555 |

The slow state is a plateau: after some GB at 1,000 MiB/s, the device accepts 390 to 435 MiB/s whatever is offered, and a write takes 4 to 8 ms. The host probably has a cache that is then full. The first version failed in two ways:

- The nodes wrote 3 to 4 GiB more before the migration. The likely cause is the limit on compactions, which moved work out of the bulk load and [made it larger](compaction-cost.md#the-backlog-of-a-bulk-load).
  A backlog of 10 s was debt after all. It is the third limit on compactions that has failed, and is removed.
- Five floors of 32 MiB/s, with the logs and compactions, exceed the plateau, and at the floor the baseline accepted the slow fsyncs within seconds. The floor is now 8 MiB/s while fsyncs take four times their baseline and 4 ms more,
  and the baseline rises by at most 2% an interval while paced work runs. `IoSchedulerTest` therefore gives a lasting rise of 40 times 24 s to be accepted, not 20.

**The corrections did not cure it.** The same benchmark with `a586f435` (`7387e057`), and with its limit removed (`c24d3298`), alternating. One run with the limit exceeded the operator's timeout of 180 s.

| | Rows/s | Write p99 before → during, ms | Writes completed |
|---|---|---|---|
| No limit | 185,000; 201,000; 215,000 | 124 → failed; 450 → 15,838; 71 → failed | 91.9%; 98.3%; 88.4% |
| **With the limit** | 202,000; 188,000 | 256 → 9,496; 277 → 6,581 | At least 99% |

The limit helps, and stays. But both are far worse than `3811d52e`, already before the migration, when the nodes wrote 360 to 1,020 MiB/s. So the limit on compactions was not the only cause, and perhaps none. One that was counted since
is [the zeros of a retained log](disk-stalls.md#the-zeros-of-a-retained-log). Six compaction threads in place of three, and the host, are not excluded. The cold setting on one machine has not been timed at all.
A limit that follows latency learns of a full cache too late, so a valid run on that disk probably needs fewer bytes.

## A log sync stays two requests

The log already overwrites prewritten, reused segments with direct I/O. The same probe, without background work:

| Method | Requests a sync | p50, ms |
|---|---|---|
| **`fdatasync`** | 2.08 | 0.26 to 0.31 |
| `O_DSYNC` | 2.08 | 0.25 to 0.30 |
| `fdatasync` of another, unchanged file | 2.00 | 0.25 to 0.27 |

The third request writes the inode, whose time changes once in each tick of 4 ms. It is therefore part of every sync only when syncs are already slow. Linux's `fs/iomap/direct-io.c` turns an `O_DSYNC` overwrite into one request
only if the device supports forced unit access or has no volatile cache; this one has such a cache and no such access. On other devices it would halve the requests, but we have none to test it on. Syncing another file
avoids the inode, but relies on the file system flushing the whole device, which nothing promises. Neither was adopted.

## A starved process does not block the log

Four idle-class processes created, wrote, renamed, synced and deleted files in the log's directory, and were preempted about 1,000 times for 40 ms (`bin/starved-writer-probe.c` at 73818de7, a loaded machine). None of
37,000 log syncs took over 17 ms. So the worker creates and syncs its own files. **A file system with a journal was not tested;** there a preempted holder of a journal handle can delay a commit.

## Not scheduled

The deletion of whole directories (replaced tables after a snapshot, released checkpoints), the zeroes of new log segments, which have a pace of their own, and the reads of the background consistency check.

## Rules and constants at commit 76fbdddb

- **One scheduler shares the disk** (`platform.IoScheduler`). Builds, snapshots and backups draw credit from one rate, in requests of 128 or 256 KiB. The rate rises while
  the log's fsyncs and cold reads stay near their usual means, and otherwise falls, to 32 MiB/s, or to 8 while fsyncs take many times as long.
  Cold reads fill at most half of the device's queue (`ReadDepthLimit`). Log segments and a build's large files are freed in paced steps (`FileDeleter`).
