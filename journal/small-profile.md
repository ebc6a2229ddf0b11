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

Twelve groups at 12 nodes a host then loaded 3 million rows each with no promotion. 120 groups at the same density did not: 115
primaries stepped down because they had applied nothing for 4 s, and 13 were replaced after 450 ms of silence.

### The step-downs

RocksDB had stopped writes at 60 level-0 files. We blamed compactions at nice 19 and raised their priority, but four groups of
1.5 million rows reproduced nothing. Three groups of 3 million rows did, with their 15 nodes and the client on one 8-core host.
One run each:

| Version | Write stops | Write slowdowns | Step-downs | Load, s |
|---|---|---|---|---|
| Compactions at nice 19 (93ba33b) | 17 | 722 | 6 | 155 |
| At normal priority (af1e4da) | 11 | 832 | 2 | 194 |
| The same, with writes stopped at 500 files instead of 60 | 0 | 703 | 0 | 174 |
| **At normal priority, with a base level of 16 MiB and files of 4 MiB** | 0 | 0 | 0 | 170 |
| A base level of 32 MiB, files of 8 MiB, and writes stopped at 500 | 0 | 0 | 0 | 163 |

So the priority was only part of the cause. The small profile had shrunk the memtables 16 times but kept RocksDB's base level
of 256 MiB. The one compaction thread rewrote all of that for an index in random order, while flushes kept adding files. The
level sizes now follow the memtables.

Twelve groups on five hosts then had no step-down, but still 142 write stops, because each node had more CPU and loaded faster.
With the stop at 960 files in the small profile they had none, at most 112 files, and a load of 189 s instead of 199 s.

### The silences

The same host limited to three cores reproduced these, with 700,000 rows in each group. The long pauses were spent on reaching
a safepoint, not on collecting. A sampler of thread states pointed at the thread that builds the filter of a unique index: it
ran at nice 10, only on primaries, and waited longest for a processor.

| Version | Longest time to reach a safepoint, ms | Longest stall of a replication thread, ms | Promotions |
|---|---|---|---|
| Before | 931; 1,566 | 1,213; 1,874 | 5; 6 |
| The filter is built at normal priority | 177; 156 | 592; 379 | 1; 0 |
| Only a pause warning | 875; 670 | 1,125; 754 | 0; 0 |
| **Both** | 224; 159 | 473; 487 | 0; 0 |

The warning is the one of [large-transactions.md](large-transactions.md), which triples the replicas' timeout. A primary now
also sends it while long statements wait for a worker slot, if its replication thread has stalled for over 100 ms in the last
minute. Stalls alone do not send it, because that would add 0.9 s to the failovers of every busy host after a zone loss.

### Build workers

The next run of 120 groups had no promotion during its load, but two when all groups began to migrate at once. Four groups
migrated 100,000 rows each with their 20 nodes on four cores, which is twice that run's density. Two runs on each of two hosts:

| Nice value of the workers | Longest time to reach a safepoint, ms | Promotions | Migration, s |
|---|---|---|---|
| 10 | 176; 702; 842; 1,310 | 1; 2; 0; 2 | 31 to 40 |
| **5** | 289; 117; 178; 124 | 1; 0; 0; 0 | 23 to 29 |
| 0, which raised write p99 | 264; 152; 256; 134 | 2; 0; 0; 0 | 23 to 28 |

Small nodes now use 5. That makes such promotions rarer and does not exclude them; `--max-concurrent-groups` limits the load.

### Remark pauses and time slices

With 48 nodes on each saturated 8-core host, replication threads stalled for up to 1.5 s. We first blamed the build workers' long time
slice, but three quarters of the stalls over 800 ms were outside their node's logged build phases. Each of four variants then ran on a quarter of the 600
nodes, on the same hosts, for 105 s:

| Variant | Young collections; remarks over 450 ms | Stalls over 450; 800 ms |
|---|---|---|
| Unchanged | 11; 35 | 101; 18 |
| One collector thread | 20; 53 | 127; 27 |
| A young generation of at least 24 MiB | 11; 22 | 59; 15 |
| **A time slice of 0.5 ms for the replication, VM and collector threads** | 5; 16 | 64; 6 |

The larger young generation was left out, because idle memory is already over its target. Time slices need Linux 6.12. Most long pauses were remarks, which
unload classes and compiled code. In a second such run, on hosts that were not saturated, **no unloading** lowered the mean remark
from 28 to 5 ms, and stalls over 250 ms from 13 to 7. Also skipping periodic collections under load gave 6, so they stay.

## A short warm-up

Small nodes had no warm-up, because the standard one takes many seconds of processor time. In [a fleet](fleet-runs.md#the-design-of-030) the first write then followed a promotion by a median of 0.35 to 1.0 s.
A new primary linked about 360 classes in its first second, and used 0.95 cores where its predecessor had used 0.45.

They now run 300 rounds of writes instead of 8,000, which is enough for their only compiler, and one switchover and failover. That starts 30 to 60 s after the node, and only once its group has five entries a second.
So an idle node keeps its memory, and the nodes of a host that returns neither delay their own catch-up nor warm up together.

One run of 120 groups had it in every second block of four groups, on the same hosts and through the same routers. Seconds, as median and worst:

| | Groups | From the candidate to the primary | From there to a write | Gaps over 1 s |
|---|---|---|---|---|
| A zone is cut off, without it | 14 | 0.03; 0.88 | 0.15; 0.74 | 2 |
| **With it** | 11 | 0.02; 0.05 | 0.11; 0.38 | 0 |
| A zone is killed, without it | 18 | 0.16; 0.85 | 0.32; 0.92 | 7 |
| **With it** | 18 | 0.08; 0.19 | 0.16; 0.52 | 0 |

Three of the 30 hosts lost a third of their time to other tenants, and most of the long gaps involved one of them, so the worst values overstate the gain.

Two other changes were not made. The [holder of the address space](death-signal.md) would detect a kill up to 0.17 s sooner, but costs each node a process and a slower start, and the silent loss of a zone is the slower case.
Listing the table files less often than every 20 ms would save a twentieth of a loaded host's time.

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

The parallel start ([process-start.md](process-start.md)) often makes G1 expand the heap, which the periodic collection returned
only after 60 s. Ten nodes had 128 to 143 MiB after 40 s, and 129 to 135 MiB with an interval of 10 s instead of 30.

## Idle CPU

An idle node uses 0.03 cores in its first minute, which is the 15.6 cores of 600. Most of it is the replication thread,
which wakes for 20 heartbeats a second: 0.028 cores on a primary, with system calls at the top of its profile. Fewer
heartbeats would shorten the pause that a primary survives, which was the first problem here, so the rate stays.
