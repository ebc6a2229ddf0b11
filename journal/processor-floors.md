# Floors of processor time for builds and compactions

## Problem

On a saturated node a build got 0.01 to 0.03 processors, although the pacer's floor was 0.25 to 0.6. In a run with 26 million rows on five 8-core machines,
compactions got 0.2 to 0.7 processors and waited for 2.0 in run queues. Files grew to 2.7 times the table, and three replicas deleted their builds for lack of space.

## Causes

`Throttle` charged elapsed time, so a worker that had waited a second for a processor then slept for two. But that was not all: the pacer only ever
delays a worker, and nothing gave it a processor. Samples of that run, as means of 40 s, in processors:

| Node | Idle and I/O wait | Nice time | Stolen by the host | Workers in run queues | Compactions: running, in run queues |
|---|---|---|---|---|---|
| Primary | 1.24 | 0.80 | 0.03 | 16 | 0.64, 2.06 |
| A replica | 0.55 | 0.00 | 2.99 | 66 | 0.17, 2.12 |

- **On the primary the rule for spare time was fooled.** The kernel left over one of eight vCPUs idle while 16 threads queued on the others, and the
  compactions' own nice time counts as spare too. The share was 14 to 36%, above the threshold of 12%, so they stayed in the idle class.
- **On the replica they had left that class,** as the nice time of 0 shows. They got 7% of their runnable time, which is simply a fair share behind 66 threads on five effective vCPUs.

Wrong guesses: that steal time counted as spare (it does not), that a thread kept nice 10 after leaving the idle class (it does not), and that leaving
the class would be enough.

## Options

| Option | Verdict |
|---|---|
| A better measure of spare time, such as pressure or the length of the run queues | It fixes the primary, but not the replica. |
| Nice 0 for builds whenever no time is spare | Their time then stops counting as spare, so the state sustains itself, also where nothing starves. |
| A rate floor by bytes of compaction backlog | A limit on a rate gives a starved thread no processor. |
| Fewer runnable SQL workers | The better cure for the saturation itself, but no guarantee. |
| **Measure what the threads get, and raise their priority by their deficit** | Independent of the reason for the starvation, and takes no more than the floor. |

Every 100 ms the threads of each group are entitled to half a processor for each one that is runnable, up to a quarter of the machine or two processors for
compactions, and a tenth or one for builds. A deficit of 2 s of processor time, or 0.25 s for builds, moves them to nice 0, and twice that to nice -10. A second
without work clears it, so short bursts of compactions stay in the idle class.

`ThreadClassifierTest` simulates eight processors with 60 runnable request threads and Linux's weights:

| Threads | Processors before | With the floor |
|---|---|---|
| Two compactions, with time reported as spare | 0.001 | 1.0 |
| Two compactions at nice 0 | 0.24 | 1.0 |
| One build worker | 0.014 | 0.5 |
| Six build workers | 0.085 | 0.8 |

## On saturated nodes

Three nodes on two cores each, with their table files evicted, under more load than they serve. Single runs on a loaded machine, so the figures only guide.

| Code | Rows | Rows/s on each node | Processors of the build | Writes/s before, during | Reads/s before, during |
|---|---|---|---|---|---|
| 0.2.0 | 2.5 million | 14,000 to 23,000 | 0.03 to 0.05 | 12,300, 10,900 | 12,300, 11,600 |
| Both changes | 2.5 million | 78,000 for the whole migration | Ended before the reading | 11,100, 9,600 | 11,200, 11,100 |
| Both changes | 4 million | 73,000 to 104,000 | 0.13 to 0.23 | 9,100, 6,700 | 10,100, 9,000 |

The target of 42,000 rows/s is met, but not that of at most 10% of the requests. Not measured: each change by itself (commit 4d8360ba has the script), the effect on the
main job's latency ratio, and the floor of compactions on real nodes.

## Limits

- Nice -10 needs `CAP_SYS_NICE` or an `RLIMIT_NICE` of 30. With 20 the floor ends at nice 0, and with less a build stays at nice 10.
- Waiting for the disk no longer slows a build. The floor for slow fsyncs is now a quarter of a processor, and the single writeback range bounds the delay of an fsync.
- The small profile has no scheduler thread, and so no floor.

## Rules and constants at commit 76fbdddb

- **Background work takes spare resources.** Builds run at nice 10. While the machine has spare processor time, flushes do
  too, and compactions run in Linux's idle class (`platform.BackgroundScheduler`). Builds or compactions that starve are raised as far
  as nice -10, until they get half of their runnable time, or a tenth and a quarter of the machine (`ProcessorFloor`).

A node lowers the priority of flushes, compactions and the compiler only if it may also raise it again, and gives starved builds and
compactions their share of a saturated machine only if it may use nice -10. Grant an `RLIMIT_NICE` of 30 (`ulimit -e 30`; the systemd unit sets it)
or `CAP_SYS_NICE`.
A node that is started with a nice value changes only the priority of its builds.
