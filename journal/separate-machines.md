# The main job and the long copy on separate machines

Five 8-core virtual machines with 32 GiB and two or three client machines, about 2 ms apart, at peak load. Each row is one run. A, B and C
are three sets of machines on shared hosts, so rates are comparable only within a set. No run was valid. The two runs of set B without
faults were not verified; all others were correct.

| Set | Servers | Rows (millions) | Faults | Rows/s | Write p99 before, during (ms) | Worst 10 s (ms) | Note |
|---|---|---|---|---|---|---|---|
| A | 0.1.0 | 20 | No | 346,000 | 99, 146 | 177 | One node left out for 10 s |
| A | 0.1.0 | 20 | Yes | 300,000 | 34, 1,422 | 1,464 | Void |
| B | 0.1.0 | 10 | No | 319,000 | 105, 34 | 134 | |
| B | First range pipeline | 10 | No | 287,000 | 21, 26 | 33 | One node left out for 5 s |
| B | First range pipeline | 10 | Yes | 179,000 | 58, 6,908 | 6,958 | Void; 17,000 to 19,000 writes/s near the end |
| C | 3a6b4e9, which keeps unchanged indexes | 20 | No | 469,000 | 20, 25 | 239 | |
| C | 3a6b4e9 | 20 | Yes | 417,000 | 86, 1,771 | 1,812 | Void |

An unverified run of 0.1.0 with 3 million rows on set A, made beside diagnostic probes, reached 397,000 rows/s.

On one 32-core machine, alternating, with 3 million rows and faults:

| Servers | Rows/s | Write p99 during (ms) | Failover gap (ms) |
|---|---|---|---|
| 0.1.0 | 123,000; 222,000; 254,000 | 991; 22; 37 | 155; 108; 120 |
| 34d80a8 | 217,000; 235,000; 300,000 | 39; 18; 16 | 163; 157; 109 |

The host took more processor time from each run of 0.1.0 than from its partner, so these runs show no difference.

## What limits them

- **The limit of 25 ms was often exceeded before the migration.** Single machines lost up to 21% of their processor time to other
  tenants. The time before a migration also has the compactions of the bulk load; the two causes were not separated.
- **The first touch of memory is slow.** 2 MiB of new pages took 10 to 12 ms, and recently freed ones 1.3 ms. A build that grows the page
  cache should pay this for every byte, and system time was above user time without the niced threads. Direct I/O was not tried.
- **After a failover the backlog outlasts the 2 s that are excluded.** The gap itself was 270 to 470 ms. On set B the new primary then
  completed 10,000, 18,000, 22,000 and 27,000 writes in the next four seconds, probably because of TLS handshakes and cold code.
- **Apply** went from 30% to 55 or 60% of a core in the first pipeline, which wrote every index twice.
- **The build gets little processor time:** a node used 1.4 to 1.9 more cores during it.

## The long copy

`--rows 5000000 --duration 8m` on set C with commit 6867600, so a node was killed every 16 s: 32 kills, 13 of them of the primary.
The full hour was not run.

| Condition | Result |
|---|---|
| Lost writes, differences between nodes, bad reads | None |
| Duration | 486 s for a schedule of 480 s |
| Progress lost by a restart | 0.6% |
| Progress lost by a snapshot | **56 points.** The receiver keeps the copied rows and verifies them again, which counts as work. |
| Files over the table's size | **4.3.** The peak was on one node, with 8,034 MiB against 4,510 to 5,702; pinned snapshot files are the likely cause. |
| Worst 10 s of writes, of reads | **1,528 ms, 216 ms** |
| Apply lag p99 | **49 s,** probably of returning nodes that serve reads before they have caught up |
| Cut-over gap | **32 ms** |

The erased node needed about 65 s to report a build again. The displayed progress of the group fell by about 10 points for a moment
in some restarts, and its ETA jumped.

## With a cheaper build and a faster failover

Set D has a client for the writes and two for the reads. With only one reader, the tunnel of the writing machine was saturated: write p99
was 89 ms during a migration of 20 million rows (363,000 rows/s), after a backlog of seconds. Set E replaced D's first primary, which lost
up to 6% of its time to other tenants. All runs have 20 million rows, and none was valid.

| Set | Servers | Faults | Rows/s | Write p99 before, during (ms) | Worst 10 s (ms) | Note |
|---|---|---|---|---|---|---|
| D | 79b5683 | Yes, `--t0 45s` | 309,000 | 27, 405 | 537 | Not verified. The restarted replica was promoted |
| D | Replicas build ahead of the primary | No | 282,000 | 49, 54 | 82 | Not verified. Replicas took 21 to 37 s, the primary 70 |
| D | The same | Yes | 401,000 | 27, 40 | 246 | Not verified. Only the window failed |
| E | About 75be9bd, standby connections | No | About 305,000 | | | Stopped before its report |
| E | e52edbc, standby connections | No | 408,000 | 32, 41 | 51 | Only the window failed |
| E | The same | Yes | 385,000 | 22, 70 | 112 | A replica was left out for 53 s |
| E | 0.1.0 | No | 415,000 | 16, 20 | 29 | This and the later runs had standby connections, and were not verified |
| E | 0.1.0 | Yes | 267,000 | 15, 33 | 52 | |
| E | e52edbc | No | 317,000 | 32, 48 | 70 | |
| E | e52edbc, with whole index blocks and an unlimited block cache on the primary | No | 403,000 | 22, 30 | 39 | On replicas, neither changed the SQL loops' time |
| E | 0.1.0 | No | 308,000 | 18, 25 | 33 | |
| E | e52edbc with unpaced compactions and four SQL loops | No | 484,000 | 18, 26 | 34 | |

- **e52edbc had a higher write p99 than 0.1.0 in every run.** Its primary's SQL loops took 2.2 vCPUs against 1.5 to 1.8, and 0.1.0 defers
  compactions during a build. The last run closed the gap, but it is one run with two changes. The pacing of compactions had shown no gain and was
  removed; the loops were kept, because four had been worse than six in a direct comparison. That combination was not run.
- **The primary decides the rate.** Its SQL loops take 2.2 vCPUs, the tunnel and the kernel's network threads about 1.5, apply and
  replication 1, and compactions 0.5. Its workers get 0.7, and more raises the latency (background-scheduling.md).
- **When the replicas are ready before the primary's death,** the cut-over follows the promotion by 0.3 s, and no build competes with the backlog.
- **A left-out replica that serves reads recovers slowly.** It had half of the reads and lost a tenth of its time to other tenants. It
  finished its build 17 s after the cut-over, and merged the staged writes in another 35 s. Refusing reads meanwhile was not tried.

A long copy of 10 million rows in 12 minutes on set D, with 32 faults and no standby connections:

| Condition | Result |
|---|---|
| Lost writes, differences between nodes, bad reads | None |
| Promotions | 7, for 7 kills of the primary |
| Progress lost by a restart | None |
| Progress lost by a snapshot | **18 points.** Each transfer of 6 GB took 90 s, in which the group gains 15. Catch-up got more tasks afterwards; not measured. |
| Files over the table's size | **2.52,** alike on all nodes. The cause is not known. |
| Worst 10 s of writes, of reads | **603 ms, 685 ms.** The backlog after a failover lasted 3 to 5 s. |
| Apply lag p99; cut-over gap | 21 ms; 19 ms |
