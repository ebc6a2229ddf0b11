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

In the second run the placement of the request threads changed every 5 s before the migration, so that the hosts' noise met each alike. Four periods each; medians of the quarter-seconds:

| Placement | Write p50; p99, ms | Loops waiting for a processor, cores |
|---|---|---|
| None | 18.8; 38.2 | 0.31 |
| Disjoint sets for the loops, apply and replication | 14.6; 29.1 | 0.36 |
| The same, with one set for apply and replication | 13.3; 29.3 | 0.26 |
| One processor each | 27.0; 59.2 | 0.19 |
| One processor each, and all other threads on the rest | 14.9; 25.7 | 0.16 |
