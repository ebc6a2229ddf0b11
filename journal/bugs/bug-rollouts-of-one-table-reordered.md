# Two rollouts of one table ran in a different order in each group

**Found.** A model that tested rollouts and the operator's commands started a second rollout while the canary of the first was
building. The other groups ran the second first, ended with the first one's `DECIMAL(12,2)`, and rounded acknowledged values.

**Cause.** Only a group ordered migrations, and it does not know a rollout that has not admitted it.

**Fix.** `RolloutOrder` admits a group only when no earlier rollout of the table can still change it there. Creation times alone
would depend on the coordinators' clocks, and a check at the start races, because a compare-and-set covers one row. A rollout is
therefore stored unordered first, and then gets a time after all others. A halted rollout that has changed some group holds later
ones back until it is retried, reverted or dismissed. One that has changed none does not, or every mistyped statement would need a
`dismiss`; its retry goes to the end of the order, as in one group. Any other retry is refused where a later rollout has started,
and a pending group that was overtaken, also by an earlier release, is cancelled. It costs one more update at each start, and two
queries in each round of a rollout that has groups to start. A migration of one group is still ordered by that group alone.

**Test.** `RolloutServiceTest` and `PartialFleetIT.ordersRolloutsThatNameOneTableDifferently`. `InMemoryRolloutStore` got the new
query and sorts by creation time like the real store; `RolloutServiceTest` passes the new constructor argument.
The tests of the order failed with the lookup of other rollouts disabled.
