# What restarted nodes cost a bare majority

**Decision: nodes with ample memory get a young generation of up to 1.25 GiB, and a node that restarts during a migration postpones its warm-up. Nodes and routers compile without uncommon traps,
and on a shared host the optimizing compiler runs in the idle class.**

## Problem

For much of the main job only three nodes vote, and one or two of them have just started. Each write then waits for the slowest. With these faults and no migration, write p99 rose from 7.6 to 11.8 ms, which already breaks the limit of 1.5 times.

`bin/compare-faults` (`eb46415b`) samples every thread and logs every safepoint. Unless noted, figures are single runs on a quiet 32-core machine, with 2.5 million rows at peak load. The files were on tmpfs, which removes the disk's noise and is no result.

| In a migration of 14 s | |
|---|---|
| Collections over 5 ms, on all nodes | 38 to 52, of 6 to 21 ms: up to 3% of the time |
| The compilers of all nodes | 38 core-seconds in C2 and 9 in C1 |
| A restarted replica's first 8 s | 40 core-seconds, against about 12 when warm: SQL 15, compilers 11, apply 3, replication 2 |
| The new primary's first 3 s | SQL 8.1 core-seconds instead of 3.8, and C2 5.7. The backlog ended after 0.6 s. |

**Wrong guess:** that the apply lag of over 1 s was a restarted node's slow replay. A replica serves no reads until it is current. In the one trace with such a lag, it began at the cut-over, which had [left that node out](left-out-node.md).

## Collections

With five voters a replica's pause costs nothing. With three, the pauses of all three add up, and anything above 1% of the time sets the p99. Their length hardly depends on the young generation's size: 2.5 to 5 MB survive, and
on a busy machine a worker often starts milliseconds late. No allocation site has more than 5% of the primary's bytes, or 12% of a replica's.

| Young generation | Pauses over 5 ms | Write p99 before → during, ms |
|---|---|---|
| 320 MiB | 44 | 6.8 → 16.0 |
| **1 GiB** | 18 | 8.4 → 13.0 |

The heap is now an eighth of the budget instead of 1/32, between the same bounds. Only the young generation enlarges what a start touches: 0.11 to 0.31 s instead of 0.05 to 0.11, on a loaded machine. A node of 2 GiB gains nothing.
ZGC was not tried again. The [memory holder](death-signal.md) removes one reason against it, but the limits on large transactions are tuned for G1.

## The warm-up

It began 10 s after such a restart, when the node was building and voting, and kept C2 at up to 1.9 cores for 2 s on a loaded machine. It now waits for the migration's end, or 75 s. The node ranks low for a promotion for two minutes anyway. Its gain was not timed by itself.

## The compiler

| Options | The primary's SQL at peak load, cores | C2 during the migration | C2 of the new primary | A restart's first 8 s | Write p99, ms |
|---|---|---|---|---|---|
| Uncommon traps | 1.26 | 37.7 | 5.7 | 39.7 | 4.8 → 11.6 |
| **No uncommon traps** | 1.45 | 29.0 | 2.7 | 41.0 | 6.0 → 13.5 |
| *Overloaded machine, 1.5 million rows:* | | | | | |
| No traps, and less inlining | 1.54 | 13.1 | 1.3 | 28.1 | |
| C1 only | 1.90 | 0 | 0 | 23.5 | |

The second to fourth figures are core-seconds; the overloaded runs completed less work, which lowers them. An ahead-of-time cache was not tried a third time ([first](process-start.md), [second](background-scheduling.md#tried-without-a-useful-gain)):
JDK 25 stores profiles and no code, so it would leave C2's work.

**The traps are now off, although that table speaks against it.** On separate machines, both runs without them whose writer kept up recovered from the failover in about 2 s, and the four with them in [5 to 11 s](failover-tail.md).
Those runs also differ in their hosts and commits. On one machine, the first quarter second of a migration had a write p99 of 11 to 15 ms instead of 20 to 27. The price is 13% of the SQL threads' time, and 9% of a router's
(two runs each on a loaded machine, relative to the replicas). The highest write rate probably falls by as much, and was not measured. A limit of one trap instead of none cost 6% less SQL time in one run, and was not tried on separate machines.

### The compiler's priority

At nice 10, a compiler thread makes its processor look busy, and Linux wakes request threads behind each other. In one run whose classes changed every 1.5 s (`a599da10`), the median write p99 of quarter seconds was 4.5 ms with both compilers
in the idle class, and 6.7 without; each had only three periods. The product moves only C2, only on a shared host with spare time, and not in the 2 s after a promotion, where [the idle class had failed](background-scheduling.md#the-idle-class-against-nice-10-after-those-fixes).

With that and the larger young generation, on the disk: 3 million rows, 4 s of load after the cut-over, unverified, one run each.

| | Rows/s | Write p99 before → during, ms | Limits |
|---|---|---|---|
| No faults, traps | 167,078 | 7.9 → 8.9 | Met; the burst at the start is gone |
| Faults, traps; the host withheld 1.8 cores | 163,557 | 18.4 → 37 | Missed; 380 ms for 1.5 s after the failover |
| The same with C2 at nice 10; it withheld 1.5 | 185,199 | 38 → 24 | Missed |
| Faults, one trap | 207,747 | 11.7 → 11.9 | Met, but the former primary was not yet migrated |
| **Faults, no traps** | 178,192 | 8.7 → 10.4 | Met |
| Faults, traps, 12 million cold rows | 157,525 | 6.8 → 15.4 | Missed, in fsyncs and at the cut-over |

The p99 before is above the 5 to 7 ms of release 0.2.0 in most of these, which a valid run forbids.

## The slowest writes without a migration waited for apply

In most quiet runs the slowest 1% spent 2 to 7 ms in the phase `apply`, and hardly any during a build. By our reading of the code, each step of the background check appends an entry that `CommitReplies` cannot acknowledge early,
so the writes after it wait for the deferred batch; builds pause that check. Such an entry changes no catalog, and [no longer holds the later replies](write-tail.md#changes).
