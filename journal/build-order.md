# Which nodes build when

## Problem

On separate machines the primary was ready last, a majority once waited 72 s for it, and a replica that was left out lagged by 25 s and refused
reads ([runs C to F](time-breakdown.md)). The plan was "replicas first, then switch over".

## What the main job allows

| Rule of the benchmark | Consequence |
|---|---|
| No promotion in the run without faults; it counts every new epoch | An order with a routine switchover is never valid. |
| Only the 2 s after the primary's death are exempt | A switchover closes about 1,200 direct connections, whose [handshakes take over a second](failover-tail.md). The limit is a p99.9 of 100 ms. |
| Apply lag p99 of at most 1 s, until 60 s after the cut-over | A left-out node serves the state before the cut-over. So every replica that serves reads must be ready within about a second of it. |

The last rule also excludes leaving the former primary out. Waiting for it doubles the time instead, because it begins when the others end.

**Wrong guess.** The design assumed that a migration needs three ready nodes. A valid one needs every healthy node, so the slowest of them does set the pace, and the order
can only make them end together.

## Decisions

**A failover promotes the most advanced build.** A primary builds slowest, so this evens out the ends. In runs C and F the new primary was
the eligible node with the lowest id, and two replicas were ready 34 s before it in F, and three 22 s before it in C.

- The progress only breaks ties between nodes with the same readiness, log and backlog. A ready node with a shorter log would first copy the tail, and fence a second epoch.
- A node freezes the value while it probes. Two probers could otherwise see different values and nominate two nodes.
- It takes the five spare bits of the readiness byte, which are 0 below group version 4.

**The cut-over waits for a replica that is current,** with less than 1 s of apply lag, for up to half of the elapsed time and 60 s. A dead or lagging one still gets 5% or 2 s.
The left-out replicas of runs E and F that finished needed 13 s after 94, and 6 s after 114. One late report or estimate used to end the wait; a node now keeps it for 1 s.

| Rejected | Why |
|---|---|
| A left-out node serves the old layout with current rows | Later writes are in the new layout, and many conversions have no inverse. |
| It serves the new layout from its source and the staged writes | It lacks the new indexes, and the table is not verified. |
| The awaited node drops its pacing | It still serves reads, which have a limit of 25 ms. In run F an unpaced merge phase took 11.6 s, and a paced one on another replica 13.7 s. |

**Every node builds, by default.** `-Dquorate.build.order` selects the other two, for tables of a million rows or more without a row limit or a postponement.

| Order | The primary | Switchover |
|---|---|---|
| `all_nodes` | Builds | Only if it is far behind a ready majority |
| `early_switchover` | Builds | To the first ready replica, unless the primary is nearly ready |
| `replicas_first` | Builds only once the replicas can form no ready majority, one has conflicts, or three switchovers were refused | To the first ready replica |

The order needs no replicated state, unlike in the plan: only the primary acts on it. Only the first primary of a build defers it, so failed promotions cannot keep every node from building.
`replicas_first` weakens P4 where the replicas are a bare majority: if one of them dies late, the primary begins from nothing.

A primary that postpones only its merge phase was not built. Without a switchover it must run that phase under the same load later.

## Measured

One run each, so they show no difference in rate. The first two had 3 million rows, peak load and faults on one quiet machine, with experimental pacing and compiler options.

| | Rows/s | Write p99 before → during, ms | Apply lag p99, ms | |
|---|---|---|---|---|
| `all_nodes` | 124,000 | 10.1 → 14.2 | 11 | The two restarted nodes were ready 3 to 4 s after the others. |
| `replicas_first` | 128,000 | 11.5 → 34 | 11 | The disk was throttled, which explains the latency. |
| `replicas_first`; 1.1 million rows, a tenth of the writes, no faults, a **loaded machine** | 150,000 | p99.9 of 1,459 | | The switchover took 51 ms, and 600 clients reconnected. The former primary had the new layout 1.4 s after the others. |

`early_switchover` ran only in the simulator. No order was compared on separate machines.

## Tests

`BuildOrderScenarioTest` runs each order in the simulator, and the random runs use all three. `CutOverDeciderTest` asserted that a replica without lag gets 5%;
it now asserts that bound for a lagging replica, and the new one for a current replica.

## Rules and constants at commit 76fbdddb

1. A majority, the primary included, must be ready. If the primary's build has failed, or for
   15 s it stays more than 15 s (or twice the time that the majority took, if longer) behind a ready majority, it
   switches over to a ready node. An apply lag of 250 ms on the primary, as from a large write, restarts
   the 15 s, for up to 5 minutes. A started build that makes no measurable progress causes a switchover after 2 minutes, and any
   other 5 minutes after the tolerated delay. If a node refuses the role, the next ready one is tried. A migration starts no switchover in its first 2 s on a primary.
   Nodes that conflicts block count as ready for this, even under a postponement, because only a primary confirms a conflict.
2. The other nodes get a grace period of half the elapsed time, or of 5% with an apply lag of 1 s or more; at least 2 s and at most 60 s. There is
   none for a node that is unreachable, that cannot finish within it, or whose apply lag exceeds its remaining time. A node without
   an estimate gets 100 ms, and one that fails during its period 1 s.
3. The primary asks the nodes to confirm that they are still ready.
4. It holds new writes to the table, gives open write transactions 10 ms, checks that no conflict
   has appeared, commits the cut-over entry and releases the writes. Reads never wait.
   If no row can conflict, as when a change only widens numbers and adds columns or plain indexes, the entry follows the last write without that check, which saves a round trip.
   A transaction above 8 MiB is applied before the hold begins. If the entry cannot be appended within 500 ms, the primary
   releases the writes. Before it tries again, it measures how long the table's commits take without a hold, and adds twice that to the 500 ms, up to twice the previous limit.

Held autocommit statements and prepared statements continue on the new layout. So does a
transaction that has only read the table, if its snapshot was taken while the node was ready. Any
other transaction from before the cut-over gets the retryable error 1213, unless only metadata changes.

The migration rolls back once the builds of a majority have been `failed` for 5% of the elapsed time. If only unreachable nodes could complete
the majority, the failed builds start once more. If they fail again, `show` says so, and it rolls back after 5% of the elapsed time, and at least 5 s.
To wait for those nodes instead, `pause` it.

Every node builds at the same time, and a failover prefers the most advanced build among equally current nodes. To spare the primary, add `-Dquorate.build.order=ORDER` to the nodes' `QUORATE_JAVA_OPTIONS`.
Do so only if all clients use routers, because a switchover closes direct connections. The former primary is usually left out of the cut-over.

| Order | For a table of a million rows or more, without a row limit or a postponement, from group version 4 |
|---|---|
| `all_nodes` | The default. |
| `early_switchover` | The first ready replica becomes the primary, unless the primary is nearly ready. |
| `replicas_first` | The same, and the primary builds only if the replicas cannot form a ready majority, have conflicts, or refuse its role. |
