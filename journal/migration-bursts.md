# The bursts at a migration's start and cut-over

**Decision: a build with a worker scans only after its initial flush, and the SQL event loops get headroom while a migration runs.** The two together have not been timed, and the burst at the cut-over remains.

## Problem

With the [worker](build-worker.md), write p99 was 40 to 100 ms in the first 0.5 to 0.75 s of a migration, and 5 to 15 ms afterwards. 1% of the main job in memory is about 0.1 s, so
that burst alone broke the limit of 1.5 times the earlier p99. It had survived the removal of each single suspect.

## Tracing

`perf` and the JVM's logs on a machine with a load average of 50 to 150 said nothing about latency, but counted correctly: the node's `backfill` threads used two cores in the first
0.4 s, under `RocksIterator.next`, although a worker was to run the tasks.

`bin/trace-start` (`16d7404e`, with the switches) then sampled the primary's threads every 25 ms, and recorded their futex waits. 32 vCPUs, 3 million rows, peak load, **one run of each variant**.
All but the first wait for the flush. The host withheld 83 s in the first run, 12 in the second and at most 4 in the others.

| Variant | Write p99 of the first three quarter seconds, ms | Busiest SQL loop before → then | `backfill`, peak cores |
|---|---|---|---|
| As it was | 63, 101, 41 | 74 → 99% | 2.3 |
| The scan is delayed by 1.5 s | 17, 8, 12; and 33, 9, 5 at its start | 77 → 92% | 0 |
| The same without uncommon traps | 11, 5, 6; and 17, 8, 5 | 80 → 87% | 0 |
| Only the wait for the flush | 79, 54, 19 | 72 → 97% | 0.5 |
| C2 and flushes at nice 0, no conversion for the disk charge | 54, 42, 5 | 67 → 97% | 0.7 |
| The same with eight loops | **18, 10, 5** | 36 → 57% | 0.2 |

## Causes

**There is no stall.** No event loop or apply thread waited for a lock or a safepoint for more than 10 ms. Several demands for processor time coincide instead, and a queue forms.

1. **The first window of tasks ran in the node.** Until the initial flush ends, earlier deletions are only in memtables, so a task needs a RocksDB iterator. With a worker the budget does not limit
   the number of tasks, so each node started up to ten. This explains why starting the worker early had changed nothing. The scan now waits (`BuildStartTest`), which by itself gained little.
2. **The event loops had no headroom.** They are [sized](event-loop-scaling.md) to be up to 80% busy. The start discards compiled code, and `WriteSizeEstimator` converts both images of each write.
   The loops then stay above 90%, mostly below the 98% that activates more, and drain a backlog slowly. The start now activates loops for 1.5 times the demand, and both thresholds are 20 points lower until the
   migration ends. At peak load that is four loops on the primary, and no more on a replica. Eight cost the primary 0.6 cores more than two; **four have not been measured**.
3. **The start of the scan delays the load generator.** For a quarter of a second its threads waited for 4 to 5 vCPUs instead of 0.3, while 3 to 5 were idle. Five workers start then, and each node's C2 takes up to two cores for over a second.
   This remains. Whether a worker runs noticeably before it is moved to the idle class was not traced.

Wrong guesses: the initial flush, the creation of column families and the planning. All of them happen in the delayed variants, whose first second is nearly normal. No trace
shows statements being prepared again. A higher priority for the compiler did not remove the burst.

## The cut-over

Write p99 was 20 to 34 ms for about a second, with two loops or eight, and the write gap 9 to 24 ms in all six runs. C2 again takes two cores a node. The JVM's log shows traps in `StatementAdmission`,
`WriteGate`, `Applier.apply`, `ReplicationDriver.pollProtocol` and `InheritedRows`: the warm-up cuts over without a write hold. Only the writes up to the cut-over count for the ratio. The cause is not proven, and
the deletion of the old layout was not traced separately.

## Open

- Five of the six runs had write p99 of 250 to 800 ms from the fifth second on or later, which the trace does not cover. In [other runs](disk-scheduler.md) on that kind of disk, fsyncs stalled like that. These runs thus say nothing about the ratio.
- Without the conversion for the disk charge, C2 was busy for about 0.4 s instead of over 1.25 s, though also at another priority. Converting only a sample of small writes would keep that gain, but needs a bound for the others.
- **The worker's rate.** On separate machines a worker's tasks ran for 0.49 cores and waited for 1.6: 23% of their runnable time, with 27% of the machine idle or waiting for the disk. That fits idle time that
  consists of short gaps on every processor, of which a thread gets only those of its own. The rate would then follow the number of runnable tasks, which the ordered window and the disk keep at two to three. Smaller tasks in a wider
  window are the next experiment; pinning would add no gaps. Neither was built.

## Rules and constants at commit 76fbdddb

- **Pacing.** The tasks, in the node and in the worker, share a budget of processor time (`Pacer`), and those in the node write at most 144 MiB/s for each processor of it. Under load the budget starts at its floor of 0.6 processors, and grows
  only while at most 0.6% of the requests have been slow. A write is slow above 1.3 times the p99 without builds, which the primary measures and shares; a read or
  an apply above twice its own. A long build renews those levels by pausing for 2 s every 2 minutes. A replica on another host than the primary heeds the
  write latency only during a backlog. One whose build is behind has twice the floor. After a promotion, builds pause until the clients' backlog is gone, for 0.5 to 4.5 s.
