# The speed of the main job

## Problem

The target is 500,000 rows/s at peak load, with write p99 at most 1.5 times its value from before. Neither is met. Five
nodes and the client share one virtual machine with 32 vCPUs and one disk.

## Roofline

- **Disk.** A row costs about 310 bytes on each node: the row, its index entries in runs, and the same in table files. The
  disk sustains 1.1 to 1.5 GB/s, so five nodes can reach 700,000 to 950,000 rows/s. At 1.1 GB/s, fdatasync p99 already
  triples (table-files.md).
- **CPU.** Peak load alone takes 17 vCPUs: SQL threads 7, the client 6.5, apply 1.7, log and replication 1.6. Compactions
  add up to 3.7. During a migration about 6 stay idle while threads wait in run queues, and the JIT compiler takes 1 to 2.
  That leaves about 1 vCPU for each node's build, which costs 3 µs a row when warm: about 330,000 rows/s.

The first estimate, 3 spare cores a node, was wrong because a request costs far more here than assumed. A third of the SQL
threads' time is in system calls, and no Java method stands out.

## Runs

3 million rows, peak load, no faults, no verification over SQL, one run each on an otherwise idle machine. The host's noise
is as large as many of the differences, so only large effects count.

First series: workers sleep after every millisecond of work and wait for each 256 KiB to reach the disk.

| Worker policy | Workers | Rows/s | Write p99 before, during (ms) |
|---|---|---|---|
| `SCHED_BATCH` | paced | 158,000 | 13.0, 1,080 (noisy host) |
| `SCHED_IDLE` | paced | 99,000 | 6.6, 47 |
| `SCHED_IDLE` | 2 | 122,000 | 5.6, 49 |
| `SCHED_IDLE`, 64 KiB steps | 2 | 92,000 | 6.3, 105 |
| `SCHED_IDLE` | 4 | 164,000 | 6.4, 91 |
| `SCHED_IDLE` | 0.6 | did not finish in about 55 s | |

Second series: sleeps of at least 20 ms, writeback that waits only for the previous step, an unsorted memtable for the
delta, compactions at nice 19, three compiler threads. These changes were not timed separately.

| Worker policy | Workers | Rows/s | Write p99 before, during (ms) |
|---|---|---|---|
| **nice 10, 20 ms time slice** | **paced** | **188,000** | 11.7, 43 |
| the same, 32 malloc arenas (also below) | paced | did not finish in 80 s (noisy host) | |
| nice 10 | 3 | 186,000 | 14.8, 410 (noisy host) |
| nice 19 | 2 | 180,000 | 9.1, 68 |
| `SCHED_IDLE` | 3 | 123,000 | 7.5, 350 |
| `SCHED_IDLE` | 8 | 193,000 | 9.0, 184 |

`SCHED_IDLE` was dropped: it was no better, and it gives a build almost nothing on a saturated machine.

## Single changes

| Change | Effect by itself |
|---|---|
| Own table file reader and writer | 6.9 to 3.4 µs of CPU a row (table-files.md) |
| Sort entries with inline lengths, and headers read in batches | Backfill 1,650 to 1,360 ns a row, one node, third build of a JVM |
| Unsorted memtable for the first delta generation | Apply threads of five nodes 3.3 to 1.8 vCPUs during the backfill. The sort moves to the flush, which takes 2.5 to 4.5 vCPUs for 2 s. |
| The primary shares its commit latency | Before, only the primary backed off and ended 15 s behind on separate machines. Not timed by itself. |
| Deferred compactions | Compaction threads during verification 8 to 12 vCPUs before, 0 after. The work moves to after the cut-over. The run after it was on a slower machine (158,000 rows/s), so its gain in time is not measured. |
| No grace period from a resumed build's first second | One run had waited 1.1 s of 17 s for such a node. Not timed again by itself. |

## Third series

At 58d2fad the main job reached 148,000 rows/s with a write p99 of 23 ms and a read p99 of 29 ms, and 20 million rows had
seconds of latency after each restart. background-scheduling.md, early-acknowledgement.md, parallel-apply.md and request-cost.md
describe what followed. The runs below have 3 million rows and faults, and switch off one change each. They are single runs
on one machine, where the default itself has ranged from 146,000 to 238,000 rows/s, so only the last row shows a real difference
in rate.

| Build | Rows/s | Write p99 before, during (ms) |
|---|---|---|
| Default | 188,000 | 6.1, 15.3 |
| No early acknowledgement | 218,000 | 5.2, 21.7 |
| No parallel apply | 222,000 | 5.7, 14.1 |
| Nice 10 instead of the idle class | 303,000 | 4.7, 14.7 |

| Change | Effect by itself |
|---|---|
| The compiler at nice 10 instead of in the idle class | 208,000 and 238,000 rows/s, against 169,000 and, on an overloaded host, 119,000 |
| Copying unchanged indexes instead of sorting them | About 3.1 to 2.8 µs of CPU a row, which is within the noise of that measurement; two thirds fewer sorted runs |
| Less inlining and fewer loop optimizations | The first build of a JVM, 2 million rows: 8.4 to 6.8 µs of CPU a row; later builds unchanged |
| Eight or nine carrier threads in the load generator | Its CPU at peak load: 10.4 to 6.0 or 6.7 vCPUs |
| Writeback ranges of 64 KiB | 214,000 against 276,000 rows/s without faults, at the same p99; not adopted |
| Shenandoah | Write p99 3.8 ms before and 11.7 ms during, in one run; within G1's range, so not adopted |
| Batches of 2 to 2.5 ms | The ratio fell to 1.9 and 2.1, mostly because p99 before the migration rose; not adopted |
| Scratch migrations in the warm-up; one flush less in catch-up; compactions deferred for the whole build; a floor of three workers | Not timed by themselves |

Keeping the two unchanged indexes instead of rewriting them would save more, but `ALGORITHM=COPY` asks for a rewrite.

## Fourth series

background-scheduling.md has the largest change, from the idle class to nice 10.

| Change | Effect by itself |
|---|---|
| LZ4 through JNI instead of in Java | Rows of dictionary words: 3.5 to 4.0 µs of CPU a row before, 2.4 to 2.5 after (one node, three builds each). No effect on the benchmark's rows, which do not compress |
| The warm-up waits 10 s on a node that restarts during a migration, and a failover prefers warm nodes | Removes 0.6 to 0.7 vCPUs from the two seconds after a restart. The effect on the rate was below the noise |
| Sorted runs merged in one pass; a faster start | large-tables.md, process-start.md |

| Attempt | Result |
|---|---|
| A young generation of 1.5 GB | 248,000 against 199,000 rows/s in single runs, at the same p99. Collections take only 0.5% of the time, so this was taken for noise |
| ZGC | Write p99 19 ms before the migration, on a busy host |
| Less inlining, no type profiles, later on-stack replacement | The first build of a JVM took 5.1 to 8.4 µs a row, against 5.0 and 5.4 |
| No tiered compilation | 4.2 and 4.4 µs, but all other code would start in the interpreter; not adopted |
| Platform threads in the load generator | 2.5 more vCPUs |

The first verified run of 20 million rows with faults had a read p50 of 4 ms. Reads that are slow only because
the processors are saturated could move statements to workers and so cost more processor time; they now count only if the process has
read from the disk. That cause was not confirmed. The pacer's ratio went from 1.5 to 1.3 after a run that missed the limit at 1.51; the next
one had 1.61. [Earlier figures](earlier-figures.md#targets) lists these runs.

Against `baseline`, three figures are worse: the write gap after a kill (74 against 63 ms;
the row cache must be freed), the gap with a backlog (451 against 365 ms; not examined), and the highest total read rate (239,000 against
323,000 a second; probably the load generator's nine carrier threads).

The whole series, af1e4da against 032c4b0, alternating: `bench main-job --t0 10s --no-verify`. The host was overloaded for the first three runs.

| Commit | Rows/s | Write p99 before, during (ms) |
|---|---|---|
| af1e4da | Timed out; 79,000; 202,000 | None; 18.5, 653; 4.0, 10.5 |
| 032c4b0 | 149,000; 154,000; 322,000 | 20.2, 975; 12.8, 19.0; 3.8, 10.5 |

The second run of 032c4b0 met every latency limit, but only because its p99 before the migration was high.

## What remains

- The backfill and the merge are limited by the disk: five nodes write 0.9 to 1.2 GB/s to it. Verification, a quarter to a third of
  the time, is limited by the processors.
- The profile of a build is flat. Allocating page cache takes 12%, because the host must supply each page again; copies take 7%,
  block checksums 7%, and no Java method of ours more than about 2%.
- After the faults only two nodes have never restarted, so a restarted node is always in the majority. Its first build costs twice the
  CPU of a later one, which is most of the difference between 3 and 20 million rows.
- The load generator takes 6.5 of the 32 vCPUs, as much as all builds, and its threads wait in run queues like the servers'.
- Each gain in steady latency tightens the limit: at 4 ms before the migration, it allows 2 ms more, which is half a scheduler tick.
- On some hosts the disk becomes slow after tens of gigabytes, with fsyncs of 20 to 100 ms.

## The runs of release 0.1.0

![Throughput and p99 latency across a migration of 20 million rows with faults](images/main-job-0.1.0.png)

| 3 million rows, commit 2826f1f | With faults | Without |
|---|---|---|
| Rows/s | 305,000 (302,000) | 299,000 (275,000) |
| Write p99 before the migration, ms | 4.0 (5.9) | 4.4 (4.6) |
| Write p99 during it, ms | 14.0 (17.6) | 11.0 (18.5) |
| Ratio of the two; the limit is 1.5 | 3.3 (3.9) | 3.2 (4.2) |
| Write p99 of the worst 10 s, ms; the limit is 25 | 14.1 (just over 25) | 14.0 (19.2) |
| Read p99, ms | 7.6 (8.8) | 3.9 (4.6) |
| Write gap at the cut-over, ms | 12 (13) | 11 (13) |

With 20 million rows the host decides the result, because five nodes write about 1 GB/s to a shared disk. These are all verified
runs; the plot shows the third. A fifth was stopped while other tenants took a third of the processor time and the load was not held.
A run needs about 65 GB of disk.

| Commit | With faults: rows/s | Write p99 before → during, ms | Without: rows/s | Write p99, ms | Note |
|---|---|---|---|---|---|
| acbf92f | 197,000 | 6.4 → 371 | 406,000 | 487 → 1,921 | |
| acbf92f | 556,000 | 8.6 → 13.0 | | | `--t0 49s`, from the run above. Only the ratio failed, at 1.51 |
| d1d54b7 | 388,000 | 8.4 → 13.4 | 350,000 | 12.3 → 102 | With faults only the ratio failed |
| d1d54b7 | 362,000 | 10.2 → 37 | 232,000 | 24 → 832 | It ended before the primary's kill was due. The run without faults had a promotion |
