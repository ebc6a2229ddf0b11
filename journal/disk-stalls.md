# Stalls of a cold primary's disk

**Decision: cold reads fill at most half of the device's queue, and large files are freed in paced steps.** The longest stalls came from one host, and no setting of ours removes them.

## Problem

With 32 million rows on five 8-core machines (`ecb1ca58`), a migration broke only the limits of write latency. Write p99 was 27 ms before it, 20 to 60 ms in most of its seconds, and 100 to 650 ms in about ten.
In those the primary's SQL loops were in state D.

## The long stalls were the host's

The primary's device, by the second:

| Second of the migration | Reads/s | Read latency, ms | MiB/s read beyond 4.3 KiB a read | MiB/s written | Requests in flight |
|---|---|---|---|---|---|
| 38, typical of the fastest | 22,500 | 0.42 | 500 | 319 | 55 |
| 49 | 10,300 | 24 | 30 | 33 | 1, after 256 |
| 67 | 18,900 | 10 | 80 | 17 | 256 |
| 75 | 17,200 | 14 | 20 | 29 | 256 |
| 76 | 16,000 | 16 | 20 | 33 | 256 |

The clients need 18,600 reads/s. The device usually has five times that, but in these seconds delivered less, with almost no background I/O left. The stall of second 67 followed two seconds with under 16 MiB/s written and no discards.
The same machine stalled again in the next run. The other four did the same work, and in that first run never exceeded 1.5 ms during the migration. What its host did is unknown.

**Wrong guesses:** unlimited compactions, the sync of a whole file, and large requests of the worker. The mean background request was about 170 KiB for reads and 110 KiB for writes, and compactions used under a tenth of a core in those seconds.
A limit on compactions was therefore not tried a fourth time. Only another primary, or reads from another node, would avoid such a stall; neither is built.

## What the node made worse

| Finding | Change | Its own gain |
|---|---|---|
| Six loops may each have 128 reads in flight, and the device's queue takes 256. The loops blocked in `io_submit`, with their cached statements, and fsyncs queued behind the reads. | `ReadDepthLimit` divides half of `nr_requests` among the busy readers. Each may always have two, so no reader has to wake another. | Not timed. Nodes that share a device can still fill its queue together. |
| The scheduler needs about a second to get from 400 MiB/s to its floor. | In `60453589`, credit cost the floor's price while a quarter of the queue held cold reads. **Removed again.** | None; see below |
| Two replicas discarded 1.7 and 1.9 GiB/s in a second in which the thread that deletes log segments was blocked; their read latency tripled. The last link to a replaced table file, and a sorted run, were also freed at once. | `FileDeleter` unlinks the file, and truncates it by 2 MiB with pauses of twice each step's time. It stops pausing when space is low. | Below |
| With `--cold`, a build saw enough memory and used the page cache. The kernel's read-ahead then sent requests of up to 4 MiB (a trace of `block_bio_queue`). | A disk-bound store builds with direct I/O. | Not timed. The run at full size was already direct. |

One thread reads 4 KiB at random while eight files of 64 MiB are deleted. Three runs, alternating, on a loaded machine with `discard`:

| Deletion | Its time, ms | Read p99, ms |
|---|---|---|
| None | | 0.6; 0.4; 0.2 |
| `unlink` | 137; 127; 123 | 10.0; 6.4; 9.9 |
| **In steps** | 1,015; 788; 847 | 1.0; 0.8; 0.8 |

The probe in [disk-scheduler.md](disk-scheduler.md) had found deletions at a moderate rate harmless. The mean rate does not matter: one large file is one stall.

The price by queue depth was a mistake. The worker reports 1 MiB at a time, so a report that met a short burst of reads cost 31 ms instead of 3. The depth also counts reads that a preempted loop has yet to collect.
In the one run at full size that had it, three of four replicas scanned half as fast as before, with no better latency. Those were other machines with more stolen time, so the cause is likely but not proven.

Rejected: `RWF_NOWAIT` ([it failed](asynchronous-reads.md#rwf_nowait-failed)); a fixed share of the queue for each loop, which would leave two active loops of twelve with 20 reads; and a queue of open, unlinked files,
all of which a killed node would free before its sockets close.

## Open: the usual tail is mostly a wait for a processor

Kernel traces of a primary at full size (`20ab180b`), 3 s each, summarized by `bin/find-stalls` (`3d309c4f`). That host withheld about two cores during the scan, and tracing has a cost, so the sums are high. Count and sum in ms:

| Stall | Before the migration | During the scan |
|---|---|---|
| A runnable SQL loop waits over 1.5 ms behind another loop | 106; 245 | 160; 382 |
| Behind apply | 56; 138 | 102; 296 |
| Behind the machine's network daemon | 34; 76 | 70; 169 |
| Behind a compaction or the worker | 13; 30 | 7; 17 |
| A loop sleeps over 3 ms in a safepoint | 19; 98 | 26; 200 |
| The device completes nothing for 3 ms | 2; 17 | 13; 52 |

For 77 and 88% of the time that loops waited beyond 0.5 ms, another processor was idle. So the kernel stacks the busy foreground threads on one processor, and the phase `disk_read` includes a loop's wait to collect a finished read.
**The guess that this phase meant the disk was wrong.** Disjoint processor sets for the loops and apply [are now the default](thread-placement.md). Loops that are only half busy (`df0f6053`) were prepared, but not run.

## The zeros of a retained log

While the [binary log](binary-log.md) is retained, no segment is reused, and each new one was first filled with zeros. MiB that one node wrote in a bulk load; counts from one run each:

| Commit | Rows | Log | Zeros | Flushes | Compactions |
|---|---|---|---|---|---|
| `3811d52e`, without retention | 6 million | 1,211 | 160 | 1,645 | 1,824 |
| `60453589` | 6 million | 1,200 | 1,152 | 1,635 | 1,721 |
| **`fallocate` after a segment with 128 KiB or more a sync** | 2 million | 398 | 32 | 522 | 260 |

An allocated file keeps the two properties that matter in a load: its space is certain, and it can be reused. Appending to an empty file has neither. Each sync then also writes metadata, which lasts for up to two segments after the load.
The effect on latency was not timed. Under small writes the log is still written twice, until retention reaches its limit.

## The page cache is not the row cache's loss

The control group held 400 to 470 MiB of page cache that no read used. The [governor](memory-budget.md#the-row-cache-takes-what-is-left) already counts clean pages as available, so dropping them would give the rows nothing.
They fill what it reserves: the heap's possible growth, and a margin of 160 MiB. Giving that up risks the out-of-memory killer, for little: six times the cache raises the hit rate from 30 to 37%.
