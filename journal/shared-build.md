# Every node builds everything, or nodes share the scan

**Problem.** Five nodes each scan, convert and sort the same rows. If each did a fifth and fetched the other files, the
scan could cost a fifth as much.

**The other design** is commit `ce89371`, reverted by the next commit. The primary's key ranges are assigned to the
voters in turn. A node scans its own, fetches the row files and sorted runs of the others over the peer TLS transport,
and scans a range itself if its owner is unreachable or takes more than 1 s. Merge, catch-up and verification stay local.

**Measurement.** Both designs on `d91bd23`: a rewrite of 300,000 `orders` rows with no client load, alternately, on
tmpfs and 14 cores of an overloaded shared machine. The JVMs were still warming up, so compare only within a pair. A
fourth pair did not finish within the time limit of the script.

| Pair | Local: time | Shared: time | Local: CPU of five nodes | Shared: CPU | Shared: bytes fetched |
|---|---|---|---|---|---|
| 1 | 2.84 s | 2.66 s | 17.9 s | 14.7 s | 330 MB |
| 2 | 1.85 s | 1.88 s | 11.2 s | 10.4 s | 331 MB |
| 3 | 1.25 s | 1.28 s | 9.3 s | 8.5 s | 332 MB |

In these runs every node fetched all the ranges that it could. Under client load, nodes timed out on slower peers and
fetched only 71 of 132 ranges, and 76 of 140 in a run with 1 million rows. In that run the scan phase took 7.0 s
locally and 7.1 s shared (one run each; the shared run was cut off before its end). I have no measurement on a quiet
machine or a larger table.

**Decision: every node builds everything.** Sharing saved 7 to 18% of the CPU and no time, and sent 1.1 kB for each
row: 3.3 TB for 3 billion rows, mostly between zones.

**What went wrong.** I assumed that any peer's scan and range plan are usable. They are usable only if they follow
the start of the *local* capture. A node that rebuilt later used the primary's old plan, which ended at an old last key,
and missed 561 rows; verification caught it. So a node that restarts its build, which needs help most, can reuse
nothing that its peers built earlier.
