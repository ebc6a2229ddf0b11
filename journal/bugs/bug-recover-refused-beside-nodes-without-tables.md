# A majority without tables blocked `group recover`

A model that tested the repair of damaged tables deleted `tables/` on three nodes while the other two were behind their log base. No node
could be promoted, `status` still expected a promotion, and `group recover` was refused without a remedy, because a majority was reachable.

**Cause.** A node without tables keeps its vote, and neither the recovery nor the diagnosis asked whether any node is eligible.

**Fix.** `status` names the nodes without tables and says to stop them and recover, or to restore a backup if no node has tables. The
refusal names the nodes that cannot be promoted. The recovery succeeds once they are stopped.

Recovering beside them was rejected: a probe reply does not tell lost tables from a full disk, and freeing a disk loses nothing. The cost
is one manual step.

**Tests.** `DiskFaultScenarioTest.namesTheNodesToStopForARecovery...` replaces the expected failure, which required a recovery beside the
running nodes. `GroupReportTest.namesTheNodesWithoutTables...` uses a new setting of `GroupViewBuilder`.
Both failed without the fix. The simulator forbids a loss, so the recovery after the stop was run only by hand, on real processes.
