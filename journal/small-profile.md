# The small profile: false promotions, memory and idle CPU

## Problem

While 120 and 200 groups loaded their tables, 43 and 81 primaries were replaced after 450 ms of silence, with no fault
injected. They were replaced one at a time, not a host at a time, which pointed at the process rather than the network.

## Cause

Ten groups on five 8-core hosts loaded tables with all primaries on one host. A real-time process sampled each replication
thread's scheduler state every 30 ms. Each stall that we looked at was a futex wait, not a wait for a processor, and matched
a full collection of the serial collector. With a 4 MiB young generation, the objects of every multi-row insert were
promoted, and about every 16 s one thread collected 255 MiB down to 31 MiB. That took 0.1 to 0.2 s of CPU time, and up to
400 ms on that host.

With the primaries' host limited to four cores, eight groups loaded 1.5 million rows each at the same time, two with each
set of options. One run:

| Options | Longest pause of each primary | Primaries replaced | Resident at the end |
|---|---|---|---|
| Serial, 4 MiB young generation | 532, 649 ms | 2 of 2 | 251, 370 MiB |
| Serial, young generation up to 80 MiB | 138, 355 ms | 0 | 413, 413 MiB |
| **G1, young generation up to 64 MiB** | 128, 129 ms | 0 | 253, 320 MiB |
| The same with one collector thread and C2 | 90, 157 ms | 0 | 291, 397 MiB |

A larger young generation makes full collections rarer but not short. C2 saved no CPU time in this run and added 3 s of it
to each start. Two related changes: primaries are spread over hosts from the start, because one takes 2.4 times the CPU of a
replica during a load, and a node logs each stall of its replication thread.

## What the next 120-group run showed

Twelve groups at 12 nodes a host then loaded 3 million rows each with no promotion. 120 groups at the same density did not:

- 13 primaries were replaced after 450 ms of silence, instead of 43. Twelve were on the ten hosts of the zone that has four
  primaries a host, and twelve in the first 70 s of the load. Ten of them logged a stall of 434 to 666 ms. On one such host the
  longest safepoints were a young collection of 551 ms and two that took 366 ms to reach. We suspect threads of low priority,
  which the JVM must wait for, and CPU steal; neither was confirmed.
- 115 primaries stepped down. On the ten hosts that we checked, each had applied nothing for 4 s, and on the one whose RocksDB
  logs we read, level-0 files had stopped writes 106 times. Compactions ran at nice 19 and starved once the evenly spread
  primaries saturated every host. The small profile now compacts at normal priority. **That change has not been measured.**

No primary was replaced without a fault during the rollout or the final check of that run.

A smaller load did not reproduce the step-downs, so the change of priority remains unconfirmed. Four groups on one 8-core host
loaded 1.5 million rows each with no promotion, twice before that change (120 and 129 s) and twice after it (153 s both times).

## Idle memory

One replica of an idle group, 20 to 70 s after its start, one run each. The target is 110 MiB.

| Options | Resident | Private | CPU time of the start |
|---|---|---|---|
| Serial | 125 MiB | 53 MiB | |
| G1 | 139 MiB | 66 MiB | |
| **G1 with periodic collections and little free heap** | 127 MiB | 53 MiB | 2.1 s |
| The same without the class-data archive | 112 and 128 MiB | 68 and 84 MiB | 3.0 s |
| The same with a static archive of only an idle node's classes | 113 MiB | 51 MiB | 2.1 s |
| That archive and compact object headers | 114 MiB | 52 MiB | 2.2 s |

The target is missed. 74 MiB of the resident size are pages of the archives and native libraries, which all nodes of a host
share. The two options that come close do so by mapping less of the archive, so every node that runs SQL would load those
classes privately and start later. They improve the figure and not what 600 nodes need, so we took neither.

## Idle CPU

An idle node uses 0.03 cores in its first minute, which is the 15.6 cores of 600. Most of it is the replication thread,
which wakes for 20 heartbeats a second: 0.028 cores on a primary, with system calls at the top of its profile. Fewer
heartbeats would shorten the pause that a primary survives, which was the first problem here, so the rate stays.
