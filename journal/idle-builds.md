# Builds in the idle class, and two stalls

**Decision: a node grows its descriptor table at its start, and warms up at the latest group version. Running builds in Linux's idle class on a shared host was undone after `d56e4c21`.**
That class shortened the tail only on tmpfs. On a disk it showed no gain, and a safepoint that nothing predicts can wait for a starved thread while the thread that would raise its class is stopped too.
The ratio of the write p99 is still missed on the disk, **and the control without a migration misses it too.** The [full runs](timings.md#full-runs-1) waited for the fsync, and show no gain in the p99. [timings.md](timings.md#the-write-tail-in-the-idle-class) has every run.

## When the slowest writes occur

The [probe of the write tail](write-tail.md#method) now also lists bursts, and samples the replication thread's stack when it stalls. The main job with faults, 3 million rows, unverified, **one run in each column.**
A slow write takes over 1.5 times the earlier p99, and 1% of them may. tmpfs is a diagnosis and no result.

| Write p99 in ms (slow writes) | Before the changes, disk | The same, tmpfs | That with builds in the idle class | Control: no migration, disk |
|---|---|---|---|---|
| Before the migration | 6.4 | 5.1 | 4.7 | 4.6 |
| Five voters; one restarts | 11.1 (1.9%) | 7.1 (0.8%) | 5.2 (0.2%) | 7.0 (1.0%) |
| Four voters | 12.3 (3.8%) | 7.4 (0.9%) | 5.7 (0.5%) | 7.0 (1.1%) |
| From 2 s after the primary's kill | 16.5 (6.7%) | 13.7 (2.6%) | 10.1 (1.7%) | 10.1 (4.0%) |
| Whole migration; ratio | 13.4; 2.10 | 8.4; 1.66 | 6.4; 1.35 | 8.3; 1.80 |
| Processors' worth of waiting in run queues with five voters: client; SQL loops | 1.7; 1.4 | 1.0; 1.3 | 0.5; 0.8 | 0.4; 0.7 |
| Withheld by the host, s | 34 | 1.5 | 0.9 | 15 |

Before a migration those waits are 0.2 to 0.3 and 0.5. The first column had 565 ms of slow writes where 156 are allowed:

| Source | ms of slow writes | What they wait for |
|---|---|---|
| About 170 small bursts | 280 | A processor for the client or a loop; the fsync (30% with five voters); the primary's collections (20%) |
| The former primary's return, 3.3 s after its kill | 104; 21 to 31 in the runs on tmpfs | The new primary's loops and replication thread |
| The cut-over | 32 | The hold of the writes, 13 to 19 ms in later runs of that code |
| The first restarted replica's return and first reads | 54 in three bursts | Replies and the fsync |
| The lagging replica's kill | 36 in three bursts | The loops |
| The build's start | 15 | A collection |

So single bursts are only half of it. The machine always had 6 to 8 idle processors while request threads waited. Our reading, which was not traced: Linux searches fewer processors for an idle one as utilization nears 85%,
and this kernel also packs threads onto running vCPUs. A processor that runs only idle-class threads counts as free; one at nice 10 does not.

## Changes

| Change | Its own effect |
|---|---|
| **The idle class** (undone, with the next three rows) for the threads of builds, flushes and merges, while time is spare | The second and third columns above, at 177,000 and 160,000 rows/s. That probe had neither a floor nor a forecast. |
| They return to nice 10 when the eden space is almost full, and for 2 s after any other collection | [That class had delayed safepoints](background-scheduling.md#nice-10-with-a-lower-budget) by up to 97 ms. The mean time to reach one is now 0.1 to 0.9 ms on a quiet host; it was 0.4 to 0.9 without the forecast, so no gain is shown. It bounds the risk, except for a safepoint that nothing predicts on a host that has just become saturated. |
| Their floor is 0.4 processors there | The usual floor, half of the runnable time, apparently moved paced builds back to nice 10: one run had the old waits of 1.9 and 1.7. |
| Five tasks for each processor of the budget instead of two, 300 ms of credit instead of 20, and no yields | Without these the builds got 1.7 to 2.1 processors of their 3, and the rate fell to 134,000 rows/s. With them 182,000, at 5.1 → 8.9 ms; at nice 10 on that host 174,000, at 4.3 → 9.5 ms. Not separated. |
| **The descriptor table** has 16,384 entries from the start | The replication thread of most nodes was blocked in `open` or `socket` for 10 to 40 ms in a build's first seconds, in all five runs sampled. In the eight runs afterwards it never was. Linux waits for an RCU grace period when it doubles the table. A new primary's 600 connections double it too. |
| **The warm-up** raises its scratch store from group version 1 to the latest | The history of a cut-over, and since version 5 its split into statements, had run as cold code during the hold. The hold fell from 13 to 19 ms (five runs) to 7 to 9 (six; 15 on a busy host), and the gap from 13 to 28 ms to 11 to 15 (20 on that host, 44 in a stall of the disk). Other commits came between those runs, and the full runs had gaps of 14 to 27 ms. |
| The replication thread passes a reading to the pacer without its monitor | Two runs had a stall of 4 ms or more there, behind a preempted worker. Not timed. |

On a node that is alone on its host, the worker process builds large tables, and is in the idle class already.

## What failed

| Attempt | Result |
|---|---|
| Background threads on eight processors | Waits of 2.1 and 2.1 with five voters, on a busy host |
| Ten processors for the client alone | The loops waited 3.1 to 5.2 processors' worth, on a busy host |
| Less inlining | C2 took 1.0 processors instead of 1.5, and a restarted replica's SQL 2.6 instead of 3.5. But all SQL took 10% more, and the second run had 3.8 on that replica. Ratios of 1.79 and 2.04. |
| One trap, and no branch profiles | C2 took 2.3 to 2.8 processors; a ratio of 2.52 |
| Apply, C1 and the migration thread in the idle class too | The failover's backlog outlasted the excluded 2 s, and the rate fell to 119,000 rows/s |
| A floor of 1.0 or 1.2 processors | 140,000 to 212,000 rows/s, with a p99 of 15 to 131 ms, on busy hosts or a slow disk. The floor stays at 0.6. |

## What remains

- **The faults alone break the ratio.** With three voters a write waits for the slowest of three fsyncs, and for each one's collections. A restarted replica's SQL takes 3.5 to 4 processors instead of 1 until it is compiled.
- **The disk.** The group writes 470 to 600 MiB/s during a build: 160 to 215 for the build, 65 to 90 for merges, 120 for the log and its zeros. One run without faults had 7 ms of slow writes a second for 15 s, where 10 are allowed; then the disk throttled, and
  p99 was 155 ms. Another machine's fsyncs had a p99 of 12 to 18 ms at 300 to 400 MiB/s. A higher rate needs fewer bytes first.
- **Processors.** Requests take 17 of the about 25 that this kernel uses, 7 of them in the client. Builds, compilers, merges and compactions share the rest.
