# Keeping background work away from requests

## Problem

A migration at peak load tripled write p99 while 5 to 9 of the 32 vCPUs stayed idle. Earlier runs had changed the build and
its scheduling together, on a noisy host, and had concluded that `SCHED_IDLE` was no better than nice 10. That was wrong.

## Separating the causes

A group with 3 million rows ran at peak load with no migration, beside a small C program that imitated one part of a build at
a time. Each row is one run of 5 s. Without the program, write p50 was 2.4 to 2.7 ms and p99 4.9 to 6.0 ms, or 8.8 ms during
a compaction.

| Computing threads | vCPUs that they got | Write p50, p99 (ms) |
|---|---|---|
| 5, `SCHED_BATCH` at nice 10 | 5.0 | 4.4, 11.8 |
| 10, the same | 10.0 | 6.6, 18.3 |
| 10, the same, each pinned to a vCPU | 9.9 | 6.4, 20.7 |
| 10, `SCHED_IDLE` | 4.9 | 2.9, 8.4 |
| 30, `SCHED_IDLE` | 10.9 | 3.2, 11.2 |
| **20, `SCHED_IDLE`, yielding often** | 6.8 | 2.6, 6.2 |
| 30, the same | 9.6 | 2.6, 8.7 |

Linux wakes a thread on a processor that runs only idle-class threads as if it were free. The yield matters because the
woken thread is sometimes not eligible, and the idle-class thread then runs until the next tick (our reading of the
scheduler; not traced).

| Five writers at full speed, one write in flight each | MB/s | Mean log write and fsync (ms) | Write p50, p99 (ms) |
|---|---|---|---|
| None | | 0.42 | 2.8, 6.3 |
| Direct, 64 KiB | 895 | 1.0 | 3.7, 7.4 |
| Direct, 128 KiB, idle I/O class | 879 | 1.3 | 4.3, 9.3 |
| Direct, 256 KiB, idle I/O class | 932 | 2.3 | 6.0, 14.7 |
| Direct, 512 KiB, idle I/O class | 1,023 | 3.1 | 7.8, 15.9 |
| Buffered with `sync_file_range`, 128 KiB, idle I/O class | 788 | 0.9 | 3.9, 8.7 |

The bytes in flight set the delay of an fsync, and hardly change the throughput. Each worker had up to 512 KiB in flight; now
one thread writes for the whole node. The idle I/O class only lowered the throughput (593 against 895 MB/s at 64 KiB). Writes
stay buffered, because verification and the first reads after the cut-over need the pages.

## Why the idle class had failed inside the JVM

Tracing futex waits and page faults during a migration, for 13 s:

| Stall | Measured | Change |
|---|---|---|
| Two malloc arenas for all threads | Each SQL thread of a replica waited 380 to 570 ms for an arena, in waits of about 7 ms | The default number of arenas, unless a node has under 5 GiB |
| First touch of a huge page | 7 to 11 ms each, on this virtual machine | The heap is touched at start, and memtable blocks come from the arena instead of new mappings |
| Young collections that touched new heap | Pauses of 44 to 79 ms | The same; pauses are now 3 to 20 ms |

A preempted idle-class thread still delays a safepoint, by up to 34 ms in these runs. On a machine that other processes
saturate it could do so for seconds, so the class is used only while at least 12% of the processor time is spare, and only if
the process may leave it again.

## Tried without a useful gain

| Attempt | Result |
|---|---|
| Each node and the client on vCPUs of their own | 10% less CPU at peak load; not adopted, because it helps local clusters only |
| The apply thread on its own vCPU | No change |
| No uncommon traps in compiled code | The compiler stayed at 2 to 3 vCPUs during a migration |
| An ahead-of-time cache with the profiles of a real migration | The compiler stayed at 1.5 to 2 vCPUs, and a restart took 1.6 s (one run on an overloaded host) |

## The idle class against nice 10, after those fixes

Commit 85ac9d8 runs the same threads at nice 10, with the same yields. `bench main-job --t0 11s`, alternating:

| Class | Rows/s | Write p99 during (ms) | Read p99 during (ms) | Runs that broke a limit besides the ratio |
|---|---|---|---|---|
| **Idle** | 167,000; 180,000; 146,000 | 12.5; 12.9; 20.2 | 4.3; 5.3; 3.8 | 1 |
| Nice 10 | 250,000; 241,000; 289,000 | 20.0; 36.2; 20.4 | 10.1; 27.2; 18.4 | 2 |

The idle class stayed at first, because the latency limits are conditions of the job. The second
idle run was valid, but only because its p99 before the migration was 18 ms. The compiler runs at nice 10: in the idle class, a
new primary took up to 3.5 s to work off the backlog of its failover.

## Nice 10 with a lower budget

In the idle class, a worker still delayed a safepoint by 83 and 97 ms, and a flush got a third of a processor while a whole phase
waited for it. Tracing waits of over 1 ms in run queues showed that most were behind other request threads, not behind workers: at
80% utilization the kernel no longer finds the idle vCPUs. Single runs on one host, `bench main-job --no-verify` with faults:

| Workers | Flushes | Parallel apply | Rows/s | Write p99 before, during (ms) |
|---|---|---|---|---|
| Idle, floor of 3 | Idle | From 384 records | 169,000 | 6.5, 14.3 |
| Idle, floor of 3 | Nice 10 | From 3,000 | 199,000 | 4.2, 13.0 |
| Nice 10, 2 | Nice 10 | From 3,000 | 227,000 | 4.0, 19.9 |
| Nice 10, 1 | Nice 10 | From 3,000 | 159,000 | 3.8, 9.4 |

Workers and flushes now run at nice 10, which also needs no privilege; only compactions use the idle class. Parallel apply starts
at 1,024 records: at 384 it took about one more vCPU throughout a migration. Confining all background threads to nine vCPUs and
the rest to the others was worse than no affinity (write p99 12.6 ms before the migration, one run).

## How strictly to pace

The limit is 1.5 times the write p99 from before. Single runs with faults on one machine:

| Pacing | Rows | Rows/s | Write p99 before, during (ms) | Ratio |
|---|---|---|---|---|
| Fixed, 0.3 workers | 3 million | 69,000 | 5.4, 11.6 | 2.1 |
| Fixed, 1.2 workers | 20 million | 279,000 | 9.7, 15.5 | 1.6 |
| The ratio down to one worker (commit 0851352) | 20 million | 296,000 | 9.1, 21.9 | 2.4 |
| An earlier form of that | 20 million | 298,000 | 12.4, 1,422 (fsyncs of up to 100 ms for 20 s) | 115 |
| **The ratio down to two workers, overload down to one** | 20 million | 419,000 | 10.2, 21.4 | 2.1 |
| The same | 10 million | 434,000 | 5.6, 15.9 | 2.8 |

No speed met the ratio on the shared machine. What remains at 0.3 workers is not paced: capture and its flushes, the compiler and
log replay of two restarted processes, and collections while three of three nodes must answer. The faster pacer was kept, because
the stricter one cost 30% of the rate for no valid run.

- One writeback range of 128 KiB at a time limited a node to about 380 MB/s. The range now grows to 1 MiB with the budget: replacing
  the primary key of 20 million rows on one idle node took 45.6 s before and 29.8 s after.
- The primary compared each build with its own, so it never counted as behind. On separate machines it took 38 s where the replicas
  took 19. The reference is now the second most advanced build. Not timed by itself.
- While a node's fsyncs are slow, its floor is a quarter of a worker. In the run with 100 ms fsyncs the budget fell as intended, and
  the fsyncs stayed slow, so the cause was outside the machine.

## Separate machines

Five 8-core virtual machines at peak load, with 6 to 10 million rows rewritten again and again. One setting changed every 5 s, so that
the hosts' noise falls on all alike. Latencies are medians of one-second figures.

This kernel prefers running vCPUs to idle ones. With a budget of six workers, the workers of a replica got 1.6 to 2.2 vCPUs and waited
as long in run queues, while two vCPUs were idle. A trace showed SQL loops waiting up to 4 ms behind each other.

| Affinity | Write p50, p99 (ms) | The same in the second run |
|---|---|---|
| **None** | 12.7, 38 | 14.3, 37 |
| Each worker on its own vCPU | 13.4, 45 | |
| Each SQL loop on its own vCPU | | 14.2, 41 |
| That, with apply and background threads on the other four | 10.6, 31 | 14.0, 41 |
| Background threads on three vCPUs, all others on five | 15.2, 46 | |

The gain of the first run did not repeat, so no affinity is set.

| The primary's budget; a third run | vCPUs of its workers | Write p50, p99 (ms) |
|---|---|---|
| 0.1 | 0.05 | 10.4, 26 |
| 0.6 | 0.32 | 12.3, 31 |
| **1.5** | 0.67 | 12.8, 33 |
| 4 | 0.99 | 13.8, 42 |

The second run had shown no such dependence, which was wrong: its low budgets caused a switchover after 30 s of 240, and from then on they
applied to a replica. That switchover left a backlog for 11 s, so a primary now keeps its role unless it would triple the migration's time.

| SQL event loops; a fourth run | 3 | 4 | 6 | **By load, up to 6** |
|---|---|---|---|---|
| Write p50, p99 (ms) | 15.2, 41 | 12.5, 32 | 11.2, 29 | 10.1, 25 |

In one sample a write took 4.7 ms from its arrival in an event loop to its reply, while the client's median was 12 ms. The pacer cannot see the
rest: the wait for the event loop, the client, and a user-space tunnel whose thread used 70% of a vCPU on both machines.

| Change | Evidence | Gain by itself |
|---|---|---|
| Flushes and compactions write at most 8 times as fast as apply, and faster as level 0 grows | Without a migration, bursts of compactions took 1.1 to 1.6 vCPUs and raised p99 from 13 to about 22 ms | None shown, so commit 471f47f was reverted (separate-machines.md) |
| The scan for a unique filter sleeps three quarters of the time, and a kept index keeps its filter | It took 0.8 vCPUs on the primary after each cut-over | 0.15 vCPUs while it runs |
| Replicas on other hosts ignore the write latency below a backlog | A budget of six on all replicas raised read p99 from 10 to between 12 and 21 ms | separate-machines.md |
| Long builds pause for 2 s every 2 minutes to renew the baselines | By reading: a baseline from the night would hold a build at its floor all day | Only `PacerTest` |
