# The build's process and the threads' processors, on separate machines

**Questions for separate machines.** With a machine for each node and 2 GiB of memory, is a build in the worker better than one in the node? Do processors of their own shorten the primary's
write tail, and which order of builds lets a run with faults be valid? Five nodes on one machine share a disk and 32 cores, so it cannot show a saturated 8-core primary.
The smallest cluster that answers them is the headline setting: five nodes and three client machines.

## Runs

Method as in [time-breakdown.md](time-breakdown.md): 32 million rows, 2 GiB, peak load, a round trip of 3 ms, one run each, not verified. **None was valid, and the hosts were too busy for them to compare anything.**

| Commit; variant | Rows/s | Write p99 before → during, ms | What limited it |
|---|---|---|---|
| `119e7740`; build in the node, no faults | 165,753 | 2,546 → 5,931 | The bulk load left 10 GB of pending compactions, which took two of the primary's cores. Three replicas' disks took 8 to 26 ms for a read at times. A majority was ready at 119 s, the primary at 193. |
| `d8f94ba0`; worker, faults, trap limits of 0 | 231,497 | 550 → unanswered | The hosts withheld 25% of the writer's machine and 44% of one reader's, which could not offer its share. Writes never recovered from the failover. |
| `435f1df0`; faults, a router on each client machine | 138,657 | 30 → 607 | Writes recovered from the failover in 3 to 5 s. The routers sent all reads to the two replicas of their zones, which saturated, while a third had none. One of the two had fsyncs of seconds. |
| `2e652a7b`; faults, only the writes through a router | 122,438 | 184 → 14,663 | The host withheld 3 to 3.8 cores of one of the last three voters. The new primary held 20,000 to 30,000 writes/s for 200 s, and spent 1.4 cores on background work, 0.85 of it on compactions. Gap at the kill: 157 ms. |
| `46084d95` with that change; **16 million rows,** faults, trap limits of 0 | 176,490 | 2,668 → 123 | The hosts withheld 32 and 40% of the readers' machines, which fell behind. The fastest replica built 578,000 rows/s. Gap at the kill: 151 ms, and the backlog was gone in 2 s. |

Machines whose host had withheld most, or whose disk had stalled, were replaced between runs, five in all. That did not help: a busy loop loses little to the host, and a load with many wake-ups loses much, at changing times.

## Findings

- **A router on the writers' machine is what lets writes recover.** Direct clients send a packet for each request, through one tunnel thread, and repeat 1,200 TLS handshakes.
- **Routers must spill reads to other zones.** They now do (`38664d04`); that has not run on separate machines.
- **The benchmark must wait for the bulk load's compactions.** It now does; that took 22 to 66 s.
- **Compactions cost a node about three times its build** late in a migration: 0.8 to 0.9 cores, also on nodes that are ready and wait.
- Two reader machines are too few on these hosts. The worker's question is still unanswered.

In the second and fifth runs the placement of the request threads changed every 5 s before the migration, so that the hosts' noise met each alike. Four periods each; medians of the quarter-seconds' write p50 and p99, in ms:

| Placement | Second run | Fifth run |
|---|---|---|
| None | 18.8; 38.2 | 14.2; 34.7 |
| Disjoint sets for the loops, apply and replication | 14.6; 29.1 | |
| The same, with one set for apply and replication | 13.3; 29.3 | 11.5; 24.3 |
| One processor each | 27.0; 59.2 | |
| One processor each, and all other threads on the rest | 14.9; 25.7 | 13.1; 27.8 |
| That, with nice -10 for replication, the log and the collector | | 12.2; 24.0 |
| Only that priority | | 12.1; 27.2 |

## With the closed-loop pacer

**Question for separate machines.** Do the routers' spill, the placement and the pacer keep the limits? If the pacer stays at its floor without keeping them, is a shorter migration at a higher floor better?
Five client machines with a router each, four of them readers; a round trip of 2 ms; 32 million rows with faults. One run each, on different machines. **Neither was valid.**

| | `d039d053`, defaults; verified, all rows right | `d9dd37fe`, a floor of 2.5 processors instead of 0.6 |
|---|---|---|
| **Time; rows/s** | **264 s; 121,267** | 252 s; 127,117 |
| Write p50; p99 before, ms | 11; 35 | 18; 203. The group barely held the load. |
| Write p99; read p99 during, ms | 10,796; 4,643 | 27,448; 7,269 |
| Ready: first; third; last | 225; 254; 264 s | 146; 237; 252 s |
| Write gap at the kill; at the cut-over, ms | 217; 44 | 381; 14 |
| Withheld late in the migration: a node, cores; a client machine | 0.3 to 0.8; 5 to 16% | 0.6 to 1.2; up to 22% |
| Also | The backlog of writes after the failover lasted 10 s, and that of reads after a replica's kill about 17 s. | The new primary was found slow, and handed over after 78 s. |

Cores of the primary's 8 in the last 100 s of the first run: requests 1.9, compactions 1.1, apply and replication 1.0, the second write of each change 0.2, **the build 0.5,** interrupts and the tunnel about 0.8, idle 1.6, withheld 0.3.

- **The rate halved against [the runs before this pacer](time-breakdown.md), and the limits still fail.** The hosts differ, so the pacer's own share is not established. The routers spread the reads evenly.
- **Pacing the build cannot protect the clients here, because the build is the smaller cost.** Compactions and second writes grow with the time that a migration lasts. Writes held for 150 s, with a p99 of 30 to 55 ms, and then fell behind.
- **Wrong guess: that the floor set the rate.** A higher one changed little. On a node with one idle core, the worker's threads wait for a processor four to seven times as long as they run.
- With three replicas left, each serves 17,000 reads/s from about 30,000 disk reads/s, and is as busy as the primary.

Next: make the requests and the compactions of a migrating node cheaper, before any more tuning of the pacer.
