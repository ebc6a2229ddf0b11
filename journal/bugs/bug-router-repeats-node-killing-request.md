# A router repeated a small request until a group had lost its majority

**Found.** The manual stated it, and a model that reviewed the promises listed it as a bug. No request that kills a node is known,
so the test patches one in.

**Symptom.** A request of under 1 MiB that kills every node that runs it was repeated until three of five were down.

**Cause.** The router could not tell a cause from a bystander, and a statement that waits through two failovers is promised to succeed.

**Fix.** While a node runs a repeated request, it tells the router whenever the request starts to wait or to compute, and hands
the latter message to the socket before it computes. The router stops a request once two of its nodes are down together and
it was computing on one of them. After such a loss it waits 300 ms for its routing table, which tells a dead node from a reset
connection. First attempts report nothing, so their cost is unchanged. The router asks for the reports with a trailing flag of
its attachment; with an earlier release on either side, the limit stays at three nodes.

A durable note on the node was rejected, because the router can read it only after a restart, and the third node is dead by then.

**Cost.** A statement that is computing when the second of two primaries fails gets 1317, or success if it has committed. That looks
exactly like a fatal one. A repeated request sends two small messages for each wait.

**Limit.** One failure proves nothing, and a request must survive a failover beside a dead replica. A fatal request therefore still takes two
nodes, which is the majority of a group that had already lost one.

**Tests.** `FatalRequestIT` runs nodes that a statement halts. `ReplayLimitTest.leavesMajorityToGroupWhoseNodesSmallRequestKills` is now a
plain test, with the second node's report as a new input. `RelaySessionTest` and `DecoderFuzzTest` gained the new message.
`ClusterFixture` can start patched nodes, with code that moved from `TestGroups` to `SeededDefect`.
