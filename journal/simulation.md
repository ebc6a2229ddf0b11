# Making the simulator find bugs

**Problem.** The first simulator passed 40,000 seeds, which says nothing unless it also fails on wrong code. I measured
its strength as the first seed that reports a seeded defect. A defect is a patch of one source file, compiled into a
separate class loader by the test.

| Defect | Independent random faults | With bare majorities, bursts, and faults at role changes |
|---|---|---|
| An unverified node counts toward a bare majority | not in 3,000 | 66 |
| Two promises for one epoch | 567 | 15 |
| Commit index beyond the matched log | 736 | 22 |
| Read without confirmation | 71 | 4 |
| Promotion by applied index | 122 | 163 |
| Acknowledgement before fsync | 35 | 212 |

Each figure is one sample, so only large differences mean anything, and I did not measure the three changes
separately. Independent faults mostly leave four or five nodes with the same log, where one wrong node does no harm.
The new fault cuts off a random largest minority with refused connections, so that successive majorities share a single
node. The stronger schedule then found the one safety bug in bugs-replication.md.

Committing an inherited entry by counting copies did not lose data in 3,000 seeds of the stronger schedule: that needs
three interrupted promotions in one order. The checker therefore also rejects any commit that ends at an inherited entry.

**Fidelity against speed.** Real log files and RocksDB would cost about a second for each seed, by estimate. The
simulator models the weakest storage that `LogStorage` allows instead, at about 6 ms of CPU for each seed of 6,000
events. It does not run the threads of `node`, the segment format or the shadow table builder.

**Long runs.** At commit dba38ac, `bin/simulate 0 1000000` passed in 7 min on 10 threads: 5.9 billion events, 4,426,756
promotions and 602,931 cut-overs. That simulator never called `onTransferProgress`. In half of the seeds, a large message
can now delay its link for up to 3 s while both ends report progress. With that, `bin/simulate 0 200000` passed in 79 s
on 12 threads: 1.2 billion events, 9,632,432 progress reports, 860,335 promotions and 120,321 cut-overs.

Once no state was exempt from the liveness check, long runs failed again, a few times per million seeds:

| Commit | Seeds | Failures |
|---|---|---|
| dc7cba0 | 0 to 999,999 | 4 of liveness: 2 in the protocol, 2 in the simulator |
| cf00e34 | 1,000,000 to 1,999,999 | 2 in the simulator |
| ffbbc6b | Part of 0 to 2,999,999 | 2 of safety, with one cause, in groups of three nodes |
| ed7d946 | 0 to 2,999,999 | None: 17.9 billion events, 12,909,402 promotions, 1,749,088 cut-overs; 23 min on 8 cores |

The fixes are in bugs-replication.md, and the changes to the simulator in test-change-review.md. Two million seeds had missed
the safety bug, so a clean run does not exclude others as rare.

**The commit pipeline.** The simulated clients had their own rule for replies, so early acknowledgements and step-downs ran only on real threads.
`CommitPipeline`, `CommitReplies`, `ApplyFeeder` and `AppliedCommits` now take their clock, executor and apply queue as interfaces, and run in every seed.
Running `ReplicationDriver` too would need simulated sockets and log files, so the simulator repeats its wiring. It releases a cut-over's hold before
the entry is applied, which the product does not, because otherwise apply never rejects a write. Eight more seeded defects are reported.
`bin/simulate 0 100000` found no bug: 12,421,588 early acknowledgements, 1,282,329 unknown outcomes and 61,393 cut-overs.

## Rules and constants at commit 76fbdddb

| | |
|---|---|
| Process faults | crash, power loss (one node or all), pause, announced pause, clock jump, paused apply |
| Network faults | loss, duplication, reordering, full, one-way and partial partitions, loss of large messages only, slow transfers that report progress |
| Disk faults | lost unsynced writes, torn tail, bit flip, failed fsync; full, stalled, slow, old and empty disks; old tables with a current log; lost witness |
| Checked at every step | one committed history; one primary in an epoch, holding every committed entry; acknowledged writes are in the history; reads on the primary are linearizable; no node shows older data than before; all nodes end each migration alike |
| Checked after the faults | with any sufficient set running, writes and reads succeed, migrations and replacements end, and running members catch up |
