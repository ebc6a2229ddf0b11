# A majority without tables blocks `group recover` (open)

A model that tested the repair of damaged tables deleted `tables/` on three nodes while the other two were behind their log base. No node
can be promoted, `status` still expects a promotion, and `group recover` is refused because a majority is reachable.

**Cause.** A node without tables keeps its vote, and neither the recovery nor the diagnosis asks whether any node is eligible.

**Not fixed.** By the code, stopping the nodes without tables allows the recovery; that was not run.

**Test.** `DiskFaultScenarioTest.recoversTheGroupIfNoNodeWithTablesCanBePromoted`, which is expected to fail.
