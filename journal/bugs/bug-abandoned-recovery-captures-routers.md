# Routers and commands chose an abandoned later recovery

**Found by** a model that tested [that fix](bug-former-sole-member-stays-primary.md), which caused it. [The cluster file now names the generation](../group-generations.md), which has replaced the ranking and the tests below.

**Symptom.** A group was recovered from n1, which failed, and then from n2, which failed too. n1 returned, and the group was rebuilt on it. When n2 returned, new routers
and `status` chose it: reads lacked acknowledged rows, and writes missed the group. If n1 was still the sole member, even a running router moved.

**Cause.** The latest recovery counted as the current group, although an earlier one can be used and extended afterwards.

**First fix.**

- A router in use never leaves a working primary for a sole member outside its group.
- A serving group that was recovered or restored and has several members outranks a later sole member that it does not list (`ReportedMembership`).
  Commands, coordinators, new routers and routers without a primary apply that rule.

Retirement, formats and messages are unchanged.

**Cost.** The opposite history produces the same reports: a rebuilt group is lost, a non-member is recovered or restored, and the group returns before `node add`.
That group is now chosen. A router that started on an old sole member now stays there until the current group has two members.

A model that tested this fix showed the second cost on real processes. The abandoned node also never retired, and between two sole members new routers chose the later one.

**Second fix.** Routers cannot tell the histories apart, so the nodes decide, and only one group stays writable. The missing fact was which group is being used.
Each node reports when its process first committed a write or began or joined the group, and a file keeps the last such time (`UsageMarker`). `ReportedIdentity` ranks two groups by those,
their sizes and their epoch ranges. Nodes of both groups and commands apply the same ranking to the same statuses. A returning node retires before it opens its SQL listener,
and stays retired after a restart, so a router that starts while the current member is paused finds no primary and waits.

**Regressions of the second fix.** A model that tested it made a current group retire in two ways. Entries of the background check counted as use, so an idle node that booted 15 s early prevailed,
even over four members. And a hung node counted as in use beside a restarted current one. Now only clients' transactions count, the last uses are compared, and no group retires for a smaller one.
So a rebuilt group and a stray sole member that has taken writes both stay writable. It also found two tests weaker; both have their cases again.

The next tester found three more. The first start of a restore counted as use, where now the restore's own time does. A coordinator's update of a rollout counted, and is now excluded by its user.
DDL and imports did not count, and now do. A third tester showed that DDL without an effect and a coordinator's start of a migration counted. A fourth showed that the fix
ignored an operator's own migration too, and still counted an `ALTER` that repeats a definition. A new migration or revert now counts unless it is a rollout's or [changes nothing](bug-no-op-migration-retires-current-group.md), and DDL counts if a definition,
a keyspace or a counter has changed. So a rewrite to the same layout counts, as does a rollout of an earlier release's coordinator, which sends no revision.
The ranking remains a heuristic, and no test has a router beside two writable sole members.

**Cost.** The status has the field `usage`, which earlier releases ignore. While its cluster file lists a non-member, each node of a recovered or restored group reads the other nodes' statuses twice a second,
and a primary replaces one small file as often. A router whose group has retired may need a restart.

**Rejected by reasoning.**

| Design | Fault |
|---|---|
| The node that starts yields to the one that runs | After a power failure, the order of the boots would choose the data. |
| Both stop whenever they meet | One stray node would stop a group that is in use. |
| Prefer any larger group | The original group would outrank an ordinary recovery. |

**Tests.** `UsageIT`, `ReportedIdentityTest`, `ReportedMembershipTest` and `RepeatedRecoveryIT`, whose four expected failures are now plain assertions.
The conditions that `RetirementScenarioTest` checked moved to `ReportedIdentityTest` with the decision.
