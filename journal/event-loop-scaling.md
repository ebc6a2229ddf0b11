# How many SQL event loops run

## Problem

At peak load the SQL loops took 4.8 of the nodes' 8.7 cores: 62 µs a read and 56 µs a write. No Java method had 3% of that. A replica's six
loops woke 7,900 times a second for 12,500 reads, and each wake-up starts with cold caches. A smaller fixed number had been
rejected because it bounds the highest rate ([commit-path.md](commit-path.md)).

## Options

`bench load --rows 1000000` at peak load on an idle 32-vCPU virtual machine, one run each.

| Loops | SQL cores: primary, replica | Cores of five nodes | Write p50, p99 (ms) | Read p99 |
|---|---|---|---|---|
| 6 | 1.58, 0.77 | 7.9 | 1.92, 3.9 | 1.5 |
| 2 | 1.15, 0.65 | 6.9 | 2.02, 3.9 | 1.7 |
| 1 | 0.91, 0.55 | 6.4 | 2.64, 10.1 | 2.5 |
| 2 to 8, for a utilization of 65% | 1.12, 0.63 | 6.9 | 2.01, 4.1 | 1.3 |
| 1 to 8, for 55% | 1.17, 0.61 | 7.0 | 2.03, 5.0 | 2.2 |
| 2 to 8, for 50%, on a busier host | 1.35, 0.67 | 7.5 | 2.11, 7.1 | 3.2 |

`bench main-job --no-faults --rows 5000000` on five 8-core machines whose speeds differ, alternately:

| Loops | Cores before the migration: primary | Replica | Write p99 before; during (ms) |
|---|---|---|---|
| 4 | 2.95, 3.00, 3.40 | 2.19, 1.91, 2.27 | 15, 16, 19; 25, 22, 25 |
| 2 to 6, for 65%, shrinking after 0.5 s | 3.67, 2.55, 3.51 | 1.80, 1.76, 1.80 | 19, 13, 20; 31, 27, 49 |

Replicas gained 0.3 cores, but the primary's tail was worse. Two likely causes are that the meter counts the wait for a processor
after a wake-up as idle time, and that every stall of the host moved most connections twice. Release 0.2.0 aims at 50% and shrinks
after 2 s. That setting was not compared with four loops on these machines.

## With asynchronous reads

One cold node with 2 million rows on an idle 32-vCPU machine, three runs of `bin/compare-loop-ticks` (`c754edc2`, `1b26c5f0`). During a tick the loop sleeps, so that requests and reads collect.

| Loops | Tick, µs | SQL CPU a request, µs | Wake-ups a request | Reads a submission | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| *30,000 writes/s* | | | | | | |
| For 50% | | 111; 101; 108 | 0.6 | 1.3 | 1.8 | 8.2; 5.6; 8.4 |
| For 50% | 250 | 108; 101; 108 | 0.5 | 1.7 | 2.2 | 9.2; 15.9; 8.5 |
| For 50% | 500 | 94; 84; 93 | 0.4 | 2.6 | 2.6 | 10.9; 9.0; 10.3 |
| 2, saturated | | 64; 63; 63 | 0.02 | 7.7 | 4.8 | 83; 31; 14 |
| *12,500 reads/s* | | | | | | |
| For 50% | | 148; 147; 143 | 1.3 | 2.2 | 0.7 | 15.7; 3.8; 1.7 |
| For 50% | 300 | 129; 129; 122 | 0.7 | 3.0 | 1.1 | 2.7; 5.2; 2.4 |
| 2, 70% busy | | 117; 112; 113 | 0.5 | 2.8 | 0.7 | 4.8; 1.9; 1.9 |
| 1, saturated | | 77; 75; 75 | 0.05 | 6.6 | 1.4 | 20.9; 13.0; 8.2 |

**A tick saves 13% for 0.4 to 0.8 ms, and was dropped. Loops that are 70% busy save 22% at the same latency.** Saturated loops save more, and break the latency limit.
The former rule kept too many for two reasons. Any 25 ms in which one loop did not wait, such as a garbage collection, activated all of them. And it predicted the
utilization of fewer loops from the cost of a statement on many, which is up to twice as high.

**The product now samples for 100 ms, adds a loop after half a second above 85%, and removes loops while it predicts at most 80%.** On a loaded machine it settled on two loops and 106 µs for those reads, and on
three and 82 to 95 µs for 20,000 writes/s. `ActiveLoopCountTest` has the new thresholds.

Five cached nodes at peak load (`bench load --rows 1000000`), alternately. The host was busy and withheld more time from the former rule, so a small slowdown is not excluded.

| Rule | Cores of the primary | Write p50, ms | Write p99, ms | Read p99, ms | Withheld, s |
|---|---|---|---|---|---|
| For 50% | 2.99; 2.81; 2.80 | 4.6; 2.3; 2.2 | 16.8; 7.0; 7.1 | 10.0; 3.0; 2.6 | 146; 98; 32 |
| **For 70%** | 2.61; 2.55; 2.27 | 3.1; 2.3; 2.1 | 12.7; 9.9; 5.5 | 4.4; 2.7; 2.3 | 103; 48; 1 |

The other candidates were not built. A router's connection already sends one batch for each iteration, and a direct connection has one request at a time, so no flush can be merged.
In a profile of cold writes, the kernel took 42% of the loops' time, the unwinding of suspended statements about 3%, and no Java method over 2%.

## Moving a connection

A direct connection deregisters from its loop after a response, and registers with its assigned one. A router's connection carries
many sessions and is never idle, so it stays. Netty supports the move, with three hazards that `ConnectionMoveTest` covers:

- An operation that another thread queues during the move runs on the previous loop. `ChannelExecutor` forwards it.
- A channel that closes just before its deregistration gets no `channelInactive`, which would leak the session and its locks.
- Nor does one that its new loop closes before registering it. The first version missed this, and a `KILL` in `MovedSessionIT` left a session behind in 2 of 14 runs.

## Distance from the limit

At 45,000 reads/s for each replica, a read takes 37 µs of the SQL loops. In a profile at saturation, `send`, `recv` and `epoll_wait` took 56%
of their time; on loopback, `send` includes the client's receive path and wake-up. That is 21 µs, and the target of 45,000 reads/s for each core allows 22 µs
for everything. **The target cannot be met with one packet for each request on these machines.**

| Not built | Its share of a replica's SQL time at peak load |
|---|---|
| Reusing RocksDB iterators within a snapshot; an idle one would pin obsolete files | 7% |
| A cache of index ranges, which uniform keys would rarely hit | 17% |
| `io_uring`, which saves the entry into the kernel but not TCP or the wake-ups | About 4% |

## Rules and constants at commit 76fbdddb

A node has up to 12 SQL event loops, and keeps only as many active as stay about 70% busy, or 50% during a migration, and at least two. A direct connection
moves to an active loop between two commands. A loop that is saturated for 100 ms activates all of them. Each loop submits its disk reads together, once an
iteration, and finds their completions in its `epoll` set (`platform.BlockReader`).
