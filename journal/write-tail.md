# What the slowest writes wait for

**Decision: early replies pass a check's marker and resume by themselves, a primary's event loops are at most half busy, and the collector's pauses run in the real-time class.**
Write p99 before a migration fell from 11 or 12 ms to about 5, as in 0.2.0. **During it, p99 is still 9 to 10 ms, so no run was valid.**

## Method

The node's [phases](write-phases.md) end at its sockets, and lump all replicas together. `probes/run-variants` (`4be5b138`, `28fb3879`) joins each of the client's writes with the primary's trace, the log events of the voter
that completed the majority, and every safepoint. It charges a slow write to the segment that exceeds its mean the most, or to a collection of the primary that overlaps it.

Each row is **one run** of the main job with faults: 3 million rows, unverified, with a cool-down of 2 s, on a dedicated 32-core machine. tmpfs is a diagnosis and no result. Two more runs, whose host withheld over 800 s, showed nothing.

| `4be5b138`, before the changes | Rows/s | Write p99, ms | Main causes before; during, in % of the slow writes |
|---|---|---|---|
| tmpfs | 148,000 | 5.4 → 8.8 | Loop 28, client 37, collection 20; the same, with apply 17 at first |
| Zeroed segments forced | 131,000 | 10.3 → 60 | Loop 51, apply 23; fsync 78 while five nodes build |
| At least four loops | 145,000 | 10.7 → 25 | Fsync 56, apply 20, loop 3; fsync 85 |
| Collector and commit path in real time | 160,000 | 11.5 → 43 | Loop 78; fsync and its backlog, then apply 68 after the failover |
| That, with the loops | 193,000 | 8.5 → 49 | Fsync 72; the client and apply, which starved |
| That, with three loops and a floor of 0.45 | 96,000 | 5.7 → 30 | Fsync 79; the client and apply |
| Collector and commit path in real time, batches of 0.5 ms | 159,000 | 18 → 31 | Loop 64; loop 71 to 76 |
| Generational Shenandoah, commit path in real time | 106,000 | 25 → 26 | Pauses of 2.3 ms, but the median rose to 5.6 ms |

| `28fb3879`: early replies and loops corrected | Rows/s | Write p99, ms | |
|---|---|---|---|
| No option | 169,000 | 4.8 → 11.9 | No cause has over 30%; 9.9 ms with five voters, 14.3 after the failover |
| Collector in real time, short time slice in the client, tmpfs | 143,000 | 3.8 → 8.1 | The host withheld 22 s |
| That on the disk, builds limited to 45 MiB/s each | 126,000 | 35 → 88 | The disk stalled, before the migration too |
| The same with 38 MiB/s | 107,000 | 14 → 226 | The disk stalled |
| 45 MiB/s, commit path in real time too, warm-up of 20 s | 120,000 | 6.8 → 13.0 | Loop 63 to 73 |
| That on tmpfs without the limit, eight collector threads | 182,000 | 3.8 → 8.4 | Loop 44 to 49 |
| Collector in real time, eight processors for the client alone, tmpfs | 190,000 | 5.5 → 6.9 | No limit failed, but the client caused 68% of the slow writes before: a slower start |
| That on the disk, commit path in real time too, 43 MiB/s | 126,000 | 8.2 → 12.6 | Loop 42 to 68 |

## Changes

| Change | Cause | Its own effect |
|---|---|---|
| Writes are acknowledged behind the marker of a check's step | Each step made all later writes wait for apply, which first had to write its deferred batch | With the next: apply caused 15 to 23% of the slow writes before a migration in four runs of eight, and 15 to 17% in two of eight afterwards |
| Early replies resume once the entry or the lag has passed | They resumed only when no commit awaited apply, which never happens under a backlog. Apply then wrote 48 commits at a time; one new primary on separate machines stayed below the offered load for 140 s. | After the failover, apply caused 37 to 68% in three runs of eight, all with real-time threads, and was no main cause afterwards. `CommitRepliesTest` has both cases. |
| A primary's loops aim at 50% instead of [70 to 80%](event-loop-scaling.md), and a promotion activates all | A loop that is 80% busy needs four times a pause to work it off | With four loops instead of two, their share fell from 51% to 3%. Not separated in the p99. It costs the primary up to half a core. |
| The collector's workers and the VM thread run in `SCHED_RR` | A pause ends with its last worker, and the kernel queues them behind other threads | Mean pauses before a migration: 3.2 to 3.9 ms in four runs, against 5.1 to 6.7 in three. After the failover: 4.5 to 7.3 against 9 to 13. No gain in the p99 is shown. |
| `RouterLoopBalancer` assigns a router's connection to a loop at its login | Sockets got the loops in turn, so another login in between could put two of a router's four connections, and half of all writes, on one loop | Found by reading, and not timed |

The real-time class needs spare time, eight processors and the permission; otherwise the threads keep the normal class. Routers use at most one loop for two processors, because on cold replicas of eight cores
six loops took a third more processor time for each read than three.

## The result, and the floor of builds

On a quiet host, alternately; `f2bab1fd` verified and with the whole cool-down. It also has the cheaper compactions of the same period.

| | Rows/s | Write p99, ms |
|---|---|---|
| 0.2.0 | 254,000; 239,000; 246,000 | 4.9 → 15.1; 5.9 → 15.4; 4.9 → 13.6 |
| **`f2bab1fd`, a floor of 0.6 processors** | 213,000; 180,000; 180,000 | 5.7 → 9.1; 4.8 → 10.0; 5.1 → 9.8 |
| A floor of 1.5 (`fd2881f0`), unverified, on another machine | 298,000; 300,000 | 6.0 → 19; 5.0 → 23 |
| A floor of 1.0, while that host withheld over 70 s a run | 145,000; 113,000 | 13 → 253; 9.5 → 1,107 |

The floor stays at 0.6. At 1.5 the p99 doubles, and one run broke the limits on reads. The runs at 1.0 show only the host. The third run at 0.6 also broke the write window, in stalls of the disk after the cut-over.

## What failed

- **Real time for replication and the log writer.** The loops then caused most slow writes. Linux moves a real-time thread to any processor without another such thread, so they probably preempt the loops while processors idle.
- **Real time for the loops** starved apply and the client.
- **A lower write rate for builds.** The disk stalled at 335 to 350 MiB/s in two runs, and took 400 to 500 in two others. Its state varies more than a limit gains, and the rate fell below 150,000 rows/s.
- **Fewer allocations.** The primary allocates about 12 KB a write, and no site has 4% of that. Not attempted.
- **ZGC** was prepared and not run.

## What remains

- **The ratio is harder now:** 1.5 times 4.8 ms is 7.2, which tmpfs reached only with separate processors for the client. With 8 of 32 processors idle, request threads still wait for each other. In a trace on a loaded machine, the client's threads
  waited 1.6 processors' worth during the migration and 0.06 before. Separate processors for the client gave the best tail, but eight are too few, and nine or ten were not tried.
- **The log wrote 120 MiB/s on five nodes, 51 of them zeros.** The timed machine has Linux 6.18 and ext4 without a journal, where [allocated segments are not durable](bugs/bug-allocated-segment-is-not-durable.md), and a retained log reuses none, unlike that of 0.2.0.
  Dirtying the inode before each sync might make them safe, but no such kernel was available for a test of power loss.
  Where they are allocated, a sync writes 4 KiB more and takes 0.55 ms instead of 0.35 (a loaded machine).
- **A restarted node's first two collections** copy 30 to 40 MB each, and take 15 ms or more on a loaded machine, while it may be one of three voters.
