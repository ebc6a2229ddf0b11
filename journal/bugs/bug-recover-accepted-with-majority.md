# group recover was accepted while the node reached a majority

**Found by** a model that tested recovery.

**Symptom.** With three of five nodes up and one of them rebooted, `group recover` on the lagging, rebooted node discarded writes that the other two held.

**Cause.** `GroupRecovery` asked whether a sufficient set was lost, and a majority with a rebooted node is not sufficient.

**Fix.** It asks for a majority of voters that are not stale. `trust-disk` or a fourth node ends that outage without a loss. A stale node does not count,
because no command makes it usable, and recovery must then stay possible.

**Test.** `MembershipScenarioTest.refusesRecoveryWhileMajorityWithRebootedNodeIsReachable`, which fails at 6b45cd6.
