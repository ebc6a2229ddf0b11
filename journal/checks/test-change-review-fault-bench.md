# A seeded defect stopped the group before its history was complete

`FaultBenchIT.detectsCommitByMinority` failed in one of two full runs. Its defect lets two of five nodes commit, so the minority applies entries that the majority lacks.
After the partition heals, the majority's primary exits with `commitIndex=821 is above lastIndex=656`, and the rule against rolled-back logs then refuses every promotion. That is right for a group
that has lost commits, but the benchmark needs one more write to end its history.

That test and `detectsPromotionThatCountsRestoredMachine` now seed a second defect that disables the rule. Their assertions are unchanged.

A model that did not write the change reproduced the stop in 5 of 7 runs, and saw all three violations detected in 9 of 9 runs with it. It did not capture the rule's message.
By its reading, the stop needs a defect or rolled-back logs, and `OldLogScenarioTest` still covers the rule. It also read the changes of `MigrationDiskSpaceIT`, `FakeGroups`, `ServerPair`,
`ExpressionDifferentialIT` and the fault workload's reverts, and found none weaker.

**Open.** `bench faults` fails without checking its history if the group never takes a write again.

`FleetDashboardIT` failed in the same run, because `MockFleet` reported no group version and was taken for 0.2.0. It now reports version 4; no assertion changed.
