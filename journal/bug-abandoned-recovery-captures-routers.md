# Routers and commands chose an abandoned later recovery

**Found by** a model that tested [that fix](bug-former-sole-member-stays-primary.md), which caused it. **Partly open.**

**Symptom.** A group was recovered from n1, which failed, and then from n2, which failed too. n1 returned, and the group was rebuilt on it. When n2 returned, new routers
and `status` chose it: reads lacked acknowledged rows, and writes missed the group. If n1 was still the sole member, even a running router moved.

**Cause.** The latest recovery counted as the current group, although an earlier one can be used and extended afterwards.

**Fix.**

- A router in use never leaves a working primary for a sole member outside its group.
- A serving group that was recovered or restored and has several members outranks a later sole member that it does not list (`ReportedMembership`).
  Commands, coordinators, new routers and routers without a primary apply that rule.

Retirement, formats and messages are unchanged.

**Cost.** The opposite history produces the same reports: a rebuilt group is lost, a non-member is recovered or restored, and the group returns before `node add`.
That group is now chosen. A router that started on an old sole member now stays there until the current group has two members.

**Open.** Nothing tells which of two recoveries the operator has abandoned. `status` reports two that serve as a critical problem.

- The abandoned node never retires. It serves direct clients, and routers that start or reload the cluster file while the rebuilt group has no primary, and commands of that time.
- Between two sole members, commands, new routers and routers without a primary choose the later one. `node add` then extends it, and the earlier one retires.

**Rejected by reasoning.** Retiring the later sole member, or moving a router from it while it works: in the opposite history, old nodes would displace a group that is in use.
Preferring any larger group: the original group would outrank an ordinary recovery.

**Tests.** `ReportedMembershipTest`, and `prefersRebuiltGroupToAbandonedRecovery` and `keepsRouterOnWorkingSoleMember` in `RepeatedRecoveryIT`, which has the expected failures too.
Its `followsLatestRecoveryOrRestore` required the move between two working sole members that loses writes here. That assertion is now an expected failure, and the test also requires
the right rows at the first login of a new router whose reply from the later recovery is delayed.

A model that tested this fix showed the second cost on real processes, with a router that started while the current sole member was paused. It also judged that test weaker than before.
The fix stays: without it, a returning node captures routers that are in use and can reach their primary; with it, only a router that starts while the current node is unreachable.
