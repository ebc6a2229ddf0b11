# Every node builds everything, or nodes share the scan

**Problem.** Five nodes each scan, convert and sort the same rows. If each did a fifth and fetched the other files, the
scan could cost a fifth as much.

**The other design** is commit `ce89371`, reverted by the next commit. The primary's key ranges are assigned to the
voters in turn. A node scans its own, fetches the row files and sorted runs of the others over the peer TLS transport,
and scans a range itself if its owner is unreachable or takes more than 1 s. Merge, catch-up and verification stay local.

**Measurement.** That commit and its parent ran alternately, with the machines, command and load of
[backfill-through-log.md](backfill-through-log.md): 1 million rows at 3,000 writes/s. The scan times are those of one node.

| Pair | Local: total, scan (s) | Shared: total, scan (s) | Ranges that node fetched | Write p99 during, local and shared (ms) |
|---|---|---|---|---|
| 1 | 7.3, 3.7 | about 11, 5.8 | 28 of 35 | |
| 2 | 8.3, 4.0 | 14.2, 6.3 | 28 of 35 | 29, 29 |
| 3 | 9.3, 4.8 | 10.9, 6.4 | 31 of 39 | 26, 25 |

Neither run of the first pair held the read load, for a cause that was not determined. Its shared run was cut off during the
client's final check, so its time comes from the progress lines. The machines' network is a user-space tunnel that uses their
processors, which penalizes sharing. Three earlier pairs on loopback, with 300,000 rows and no load, took equal times (2.84 and
2.66, 1.85 and 1.88, 1.25 and 1.28 s), and sharing saved 7 to 18% of the CPU time.

**Decision: every node builds everything.** Sharing saved no time on loopback and lost time on a network. It sends 1.1 kB for
each row: 3.3 TB for 3 billion rows, mostly between zones.

**What went wrong.** I assumed that any peer's scan and range plan are usable. They are usable only if they follow
the start of the *local* capture. A node that rebuilt later used the primary's old plan, which ended at an old last key,
and missed 561 rows; verification caught it. So a node that restarts its build, which needs help most, can reuse
nothing that its peers built earlier.
