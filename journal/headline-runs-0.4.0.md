# The headline runs after release 0.3.0

**On a cold table at peak load with faults, a copy of ten minutes builds no backlog, and one at full speed rewrites 379,000 rows/s. No run is valid,** and neither is a control without a migration.
The changes are the [tiered merges](sustained-compaction.md), which also has the questions for these machines, the [batches of requests](request-batching.md), and cheaper [reads](read-profile.md) and [applies](apply-cost.md).

## Method

A *set* is five nodes and five client machines of 8 cores each, with a router on each client machine. The round trip is set to 2 ms, and all traffic passes through a tunnel. A cgroup limits a node to 2 GiB, its page cache included. The command is
`bench main-job --rows 32000000 --supervised --router --readers r1,r2,r3,r4 --warm-up 25s`. A *ten-minute copy* adds `--t0 600s`, and `migration throttle --max-rows-per-second 53000`.
A sampler on each machine records every thread's running and waiting time, the disk's counters, and the time that the host withheld.

More machines were started than needed, and those whose hosts withheld the most were discarded. The others still differ by up to three times in the processor time of the same work, so **only runs on one set can be compared.**
The sets are named A to E. Every run verified all rows and index entries on all live nodes, and found none lost or different, unless its line says otherwise. None is valid.

## At full speed

`d3e07468`, once on each of three sets. Each measured T0, then ran with faults, and then the control, which has the same faults and no migration. No run was void.

| | Set A | Set C | Set D |
|---|---|---|---|
| Rows/s without faults | 455,734 | 519,294 | 313,823 |
| Its worst windows, writes; reads, ms | 40; 2,296 | 61; 12,457 | 68; 159 |
| Its cores withheld from the worst reader's machine | 3.2 | 4.1 | 3.1 |
| **Rows/s with faults** | **379,047** | **364,012** | **384,076** |
| Write p99 before → during, ms | 24 → 29 | 17 → 32 | 20 → 25 |
| Write p50; read p50 and p99, ms | 12.7; 7.0 and 19 | 11.6; 6.7 and 16 | 11.6; 6.8 and 20 |
| Worst write window, and the control's, ms | 32; 49 | 47; 68 | 32; 48 |
| Worst read window, and the control's, ms | 24; 26 | 24; 29 | 28; 15 |
| Highest ratio to the control's same window, writes; reads | 1.3; 1.3 | 1.5; 1.4 | 1.6; 1.96 |
| The same for a window's worst 250 ms | 1.8; 1.6 | 2.4; 2.2 | 2.2; 2.9 |
| Gap at the failover; at the cut-over, ms | 155; 18 | 164; 54 | 125; 13 |
| Failed limits | The write window | The write window, the ratio, the cut-over gap | Both windows |
| Peak files, MiB; the control's | 16,853; 9,234 | 16,995; 9,311 | 16,911; 9,312 |
| Most cores withheld from a node; from a client machine | 0.2; 1.2 | 0.5; 0.6 | 0.2; 1.4 |
| The same in the control | 0.4; 1.3 | 0.8; 1.5 | 0.2; 0.4 |

A report has the p99 of only its worst window, so the ratios use the mean p99 of each window's intervals of 250 ms. Withheld cores are means over the migration.
**Every control breaks the limit of 25 ms too.** The controls of A and C lost more time to the hosts than their runs did, which favors the ratios.

## Where the time goes

The three runs with faults took 83 to 88 s. At an estimated floor of 0.9 µs a row for converting, indexing and verifying, the 1.5 cores that a busy node can spare would need 19 s, and a disk about 15 s. So they took 4.4 times the limit.

| Seconds until each surviving node had | Set A | Set C | Set D |
|---|---|---|---|
| Copied the rows | 38, 43, 45, 71 | 27, 59, 65, 66 | 38, 43, 51, 57 |
| Merged and verified | 57, 70, 71, 84 | 47, 82, 87, 88 | 50, 67, 76, 83 |
| The last one was | The killed replica | The new primary | The slowest replica |

With four nodes, the last is also the 90%. The cut-over waited for it in each run. The lagging replica, which serves no reads, was ready after 34 s in set D.

| Cores of 8, the range of the 12 surviving nodes | With the migration | Control |
|---|---|---|
| Computing: requests | 1.4 to 2.0 | 1.4 to 1.7 |
| Computing: apply, replication and the log | 0.7 to 1.1 | 0.5 to 1.0 |
| Computing: the JVM and other threads, restarts included | 0.3 to 0.8 | 0.1 to 0.8 |
| Computing: flushes and compactions | 0.3 to 0.4 | 0.3 to 0.5 |
| Computing: the build | 0.7 to 1.1 | |
| Sending: interrupts and the tunnel | 1.3 to 1.7 | 1.3 to 1.6 |
| Idle, or waiting for the disk | 1.9 to 3.2 | 2.6 to 4.3 |
| Build threads that wait for a core | 0.9 to 2.8 | |
| MB/s read; written | 300 to 360; 130 | 100 to 150; 50 |

## Ten minutes

| | `d3e07468`, set B | Its control | `1dc3d2e0`, set A | `822ea185`, set A |
|---|---|---|---|---|
| Write p99 before → during, ms | 36 → 29 | 21 → 31 | 30 → 31 | 37 → 42,883 |
| Read p99 during, ms | 21 | 15 | 17 | 44 |
| Worst windows, writes; reads, ms | 66; 38 | 60; 34 | 45; 208 | 6% never completed; 165 |
| Cut-over gap, ms | 35 | | 29 | 78 |
| Peak files, MiB | 19,789 | 10,547 | 20,704 | 19,700 |
| Cores of flushes and compactions | 0.6 to 0.7 | 0.5 to 0.7 | 0.6 to 0.7 | 0.7 to 1.1 |
| Most cores withheld from a node; from a client machine | 0.3; 1.3 | 0.6; 0.5 | 0.1; 0.1 | **2.4;** 1.1 |

On set B, writes stayed within twice the control in all 65 windows, at 1.83 times at most. **Reads exceeded it in two,** with 30 ms against 13 and 27 against 14, both in the first 70 s.
By their worst 250 ms, 6 write windows and 17 read windows exceeded it. The files peaked at 2.2 times the table, which had grown to 34.1 million rows, or about 8.7 GiB.
The read window of `1dc3d2e0` had a reader's host withhold 4 cores for 3 s; its others had at most 31 ms.

**The run of 0.3.0 is no fair comparison.** Its backlog began at the failover, to the node whose host withheld 2.4 cores. From 150 s until then, the median p99 of 250 ms was 50 ms for writes and 25 ms for reads, against 27 and 13 ms with `1dc3d2e0`, on quieter hosts.
Both ten-minute copies of the earlier code had a backlog of seconds, and neither with all the changes had one, but no pair had equal hosts. The processor time of each change is the firmer evidence.

## No regression after afa8fc26

With `--t0 120s`, on two sets, in opposite order. Neither commit had a backlog.

| Set | Commit | Rows/s | Worst window, ms | |
|---|---|---|---|---|
| C | `afa8fc26` | 341,469 | 42 for writes | |
| C | `822ea185` | 407,674 | 638 for reads | Void: the cut-over preceded the primary's kill |
| D | `afa8fc26` | 276,730 | 54 for writes | |
| D | `822ea185` | 313,336 | 66 for writes | Void: the generator fell behind |

**So the [171,000 rows/s of 0.3.0](headline-runs.md#the-releases-runs) came from slower machines, and are no baseline for the runs above.** On these sets 0.3.0 ends before its deferred compactions return, and no gain in the rate over it is shown.

## Earlier runs of this work

| Commit | Job | Result | Withheld by the hosts |
|---|---|---|---|
| `c3f8f2f4`, before the changes | `--t0 140s` | 242,655 rows/s; write p99 7,999 → 3,001 ms | 1.5 to 3.3 cores of the primary |
| `c3f8f2f4` | Ten minutes | Write p99 7,768 ms. [Writes fell 8 s behind](sustained-compaction.md#where-the-time-went) after the primary's kill, and 97.8% completed. | 0.7 of the new primary; 2.5 to 3.7 of a reader |
| `4503f994`, with the tiers | Ten minutes | Worst windows of 1,633 ms for writes, when [low space](sustained-compaction.md#the-bound-on-space) ended the tiers, and 27.7 s for reads | 4.7 of a reader |
| `1dc3d2e0`, also with the batches | `--t0 85s` | 425,807 rows/s; write p99 18 → 58 ms; worst window 70 ms. The restarted primary lagged by 9.9 s. | 1.6 of the writer |
| `dffe0311` | No faults, set A | 219,079 rows/s; write p99 31 → 47 ms. The replicas were ready after 36 to 77 s and the primary after 146 s: its worker ran on 0.55 cores and waited for 2.5. | |
| `1b7a456f`, an experiment | No faults, set A, not verified | 290,876 rows/s, while the settings alternated. Holding the log's batches for 2 ms, with longer intervals of the routers, gave the primary's build 0.99 cores instead of 0.85, for 0.6 ms on the median write. Not kept. | |

## The long copy

`bench long-copy --rows 16000000 --duration 25m` shortens the hour's schedule: a kill every 50 s, two absences of 250 s, an erased disk and a pause. Neither run has a control.

| | `1dc3d2e0`, set B | `d3e07468`, set E |
|---|---|---|
| Rows on five nodes, and in the change feed | Right | All 20.8 million right |
| Kills of the primary; progress lost by a restart | 12; none | 13; none |
| From the first absent replica's restart until it served reads | 640 s, so the schedule did not finish | 98 s, with [more merge threads](sustained-compaction.md#the-bound-on-space) |
| Peak files over the table | 2.38, during a snapshot's transfer | **2.26,** on the erased node |
| Write p99 before → during | 21 → 936 ms | 19 → 35 ms |
| Worst write window | 1.3 s, while the writer's host withheld 3 cores | 0.8 s. Two failovers during the erased node's snapshot left backlogs of 4 s. |
| Worst read window | 145 ms | 5.4 s, while one reader's host withheld 4 to 5 cores for 60 s |
| Failed besides | The write p99.9, the ratio, the cut-over gap of 38 ms, and three checks of the schedule's end | Both p99.9, the ratio, and the cut-over gap of 39 ms |

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| A valid run | The load alone exceeds 25 ms on these machines. | The controls' worst write windows were 48 to 68 ms, and a median write takes about 10 ms before the migration. |
| 500,000 rows/s with faults | The build gets one core. It costs 2.0 to 2.9 µs a row here, and the cut-over waits for the slowest node. | The table above. A replica without reads needs 34 s, which is 950,000 rows/s. |
| More cores for the build | Requests and the network take three. | A cold read [costs 90 µs](read-profile.md) against a limit of 28. The build waits although two cores are idle, in [periods that are too short](headline-runs.md#what-limited-the-nodes) to use. |
| The same rate for hours | Merges cost more in a larger tree. | 1.6 rewrites of an entry at this size and 11 at 3 billion rows, [in a model](sustained-compaction.md#the-schedule). No such table was migrated. |
