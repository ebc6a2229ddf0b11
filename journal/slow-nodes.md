# Slow primaries and slow replicas

**Decision: each node measures its delays and its own load, and is slow only if a peer would carry that load without those delays.**

## Problem

With 5% of its processor, or a disk of 400 reads/s, a primary answered under 100 of 3,000 writes/s within a second. It kept its role beside four healthy replicas, because
`PrimaryRole` detects only a complete lack of progress, and `status` showed nothing.

The hard part is the other direction. A primary always has more work than its replicas, so its delays are always the longest. Real hosts withhold one to three of eight
cores, and their disks [stall for seconds](disk-stalls.md). A needless switchover at peak load costs more than either.

## Signals

| Option | Verdict |
|---|---|
| The latency of writes | Not built. It cannot tell load from a fault, a replica has none to compare, and a paused process does not see the time that requests spend in its sockets. |
| Replicas judge the primary's silences | Not built. They see no disk, and a slow network looks the same. A primary that is too slow to decide is replaced by the [timeout](failure-detection.md). |
| The host's pressure and device counters | Not built. They miss a paused or throttled process, and nodes on one host share them. |
| **The same three probes on every node** | Chosen |

- A timer on the replication thread gives the share of time in which a message would wait over 25 ms. The thread's own processor time and garbage collections are subtracted.
- That timer samples the age of the running fsync, so one of 1.5 s shows before it ends. Replicas write the same log, so they are comparable.
- The existing probe of the tables' disk now reads a random block of a table file, because the block of `CURRENT` stays in every cache.

## Is the load the cause?

| Resource | Rule | Why |
|---|---|---|
| Processor | The peer's used and idle time is three times what the node uses, and 0.4 cores more | A primary that uses four cores is never slow beside a peer of eight, whatever its host withholds. |
| Disk | The node's reads a second, times the peer's latency, are under 1.5 | A saturated disk completes several reads in each unloaded latency. So this fails for two equal disks, without knowing their capacity. The stalls of the main job had 10,000 reads/s, which gives 3. |
| | Under 64 MiB/s, and 0.4 idle cores | A build or a compaction can use up the bandwidth, and a probe can wait for a processor. |

A busy primary also stays while its requests do not wait for its disk, and the delay is under four times the threshold. Hosts have had reads of 8 to 26 ms for minutes, which a table in memory does not notice.

The price is that a primary whose host halves its processors at peak load stays. So does one that pauses for 200 ms every second, unless a peer has cores to spare.

## What failed

The first version moved primaries on a saturated host. Eight groups of the small profile shared four cores with their load generator, and made **35 switchovers in three minutes.** Each was followed by a write gap of up to 14 s.
No unit test or simulation had that case, because their loads were our own guesses. There were three mistakes:

- Such a host delays the busiest of its nodes for 20 to 60% of the time, and an idle one for 0%. We had assumed that an undelayed peer could get a whole processor.
- The small profile's `ActiveProcessorCount` looks like a quota, under which the idle time was unknown and taken as 100%.
- Time at a positive nice value counted as spare, although builds of that profile compete at nice 5. Only idle time counts now.

The same run then had no slow node and no switchover.

That was not enough. At a load average of 130 on 32 cores, a primary without any fault handed over to a node of the same host, with delays of 17% against 3%. An integration test saw two such moves, at 25%.
The host had 1.6 to 2.6 idle cores on average, and bursts in between. Time in the run queue, from `/proc/thread-self/schedstat`, now counts only while under 0.4 cores are idle within the node's affinity and quota.
A stopped process, a used-up quota and a neighbor that takes all cores still count. Higher thresholds would instead have missed the pause of 200 ms in every second.
The quota was read only at the root of control groups of version 2, so that of a systemd unit looked like whole cores. Every level of both versions is now read.

The logs of those moves showed three more weaknesses, of which none had caused a move yet. Reads of 15 to 17 ms may have been waits for a processor, which the probe now subtracts.
A peer reported its median idle time, and now reports the second lowest of six. Nodes of the small profile now compare only severe delays of their disks.
Disabling the detection in integration tests was tried and reverted, because they must test the defaults.

The limit for reads was first 0.5. A disk of 400 reads/s, which the process's counters showed as 800, then passed only beside a peer of 0.6 ms, and one handover came 3 s late.
Equal volumes that are capped far below 3,000 reads/s still look unequal under overload; only the bounds on the rate limit those moves.

Halving the processor ratio for severe delays was tried for one commit. The simulator then moved a primary that used five cores.

## Acting

- **The primary hands over by itself,** with the ordinary switchover, which needs neither its fsync nor its apply. At 5% of a processor that took 170 ms. It does not wait for open transactions, which could add a second, unless only its fsyncs are slow.
- **Reports have a frame type of their own,** and not a field in `AppendReply`, because replicas compare themselves with each other too.
- **A slow replica tells routers that it serves no reads,** as a drained one does. That needs no new message, works with routers of 0.2.0, and returns with their slow start. A session already carries the index that it has seen.
- **The rate is bounded twice.** A group waits 10 s between moves. A node avoids the role for a minute after it was slow, and twice as long after each further handover, up to 32 minutes. If the cause follows the role, the simulator makes at most ten moves in 200 s.
  A restart forgets that state.

## Results

One run on a quiet machine of 32 cores, whose host withheld 21 s: 3,000 writes/s through a router, during a migration. Write p99 in ms, in the seconds from the fault on:

| The primary's fault | Switchover after | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| Runs for 5 of every 100 ms | About 3 s | 202 | 573 | 1,025 | 1,193 | 10 | 6 |
| 400 reads/s | About 3 s | 264 | 742 | 1,201 | 1,468 | 6 | 5 |

Stress runs on a loaded machine promoted a successor after 3.1 to 4.3 s, and once, with slow reads, after 6 s. With all five disks equally slow, nothing moved.

`SlowNodeIT` raises the thresholds and assumes an idle host, because a saturated test machine rightly finds no slow node. For that reason the fault `slow_primary` checks the history, and not that a switchover happens.

## Rules and constants at commit 76fbdddb

Nodes compare themselves with their peers twice a second, once the whole group runs this release. A node is *slow* if one of these has lasted, and a peer has at most a quarter of that delay:

| Resource | Delay | For | The node's own load is the cause, and it is not slow, if |
|---|---|---|---|
| `processor` | Over 25 ms, for 15% of the time. While it has 0.4 idle cores, only pauses count, and not waits for a core. | 3 s | No peer has three times the processor time that it uses, and 0.4 cores more |
| `disk_reads` | 15 ms | 3 s | It moves 64 MiB/s, does so many reads that the peer's disk would have 1.5 in flight, or has under 0.4 idle cores |
| `log_syncs` | 25 ms | 4 s | The same |

Nodes of the small profile share their disks, and need four times these delays of reads and fsyncs.

- **A slow primary switches over** to a healthier replica, at most once in 10 s in a group. Its open transactions are aborted, unless only its fsyncs are slow.
  One that uses two cores or more stays while its requests do not wait for its disk, up to four times the delay above.
- **Routers avoid a slow replica,** unless only its fsyncs are slow, or too few healthy replicas are left. Reads return 5 s after it has recovered.
- **A slow node is promoted last,** and a switchover to it is refused. For a minute afterwards other nodes are preferred, and no coordinator balances to it. That time doubles with each further handover, up to 32 minutes.
