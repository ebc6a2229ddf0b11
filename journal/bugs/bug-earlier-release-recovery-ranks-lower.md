# A recovery by an earlier release ranked below an older one

**Found by** a model that followed the leads about repeated recoveries.

**Symptom.** During an upgrade, a group was recovered from an upgraded node, which failed, and then from a node of 6b45cd6. When the first node returned, both were writable,
and new routers chose it, although it lacked the later writes.

**Cause.** This release takes the epoch range of a recovery from the clock. Earlier ones add 1, so theirs always counted as the older one. Their status has no time.

**Fix.** Their event history has one: the promotion with the cause `recovery from NODE`. When the two kinds of range meet, `SuccessorMonitor` reads those events.
A recovery that follows the other group's last use prevails.

**Cost.** One more request to each node of such a group in each check, while both groups run.

**Limits.** Without that event, the ranges and the recorded use decide, as for a [clock that is behind](bug-former-sole-member-stays-primary.md).
That applies to a [restore by an earlier release](bug-earlier-release-restore-ranks-lower.md), and after 500 later events or the removal of the recovered node.

**Rejected by reasoning.** The first promotion of a restore as its time: an abandoned restore can start at any later time. Reporting the event as use: that would also
order two recoveries of earlier releases, whose later use is not recorded.

**Tests.** `RollingUpgradeIT.followsLaterRecoveryByEarlierRelease` runs both earlier releases; with 6b45cd6 it was seen to fail without the fix.
`ReportedIdentityTest.ranksRecoveryOfEarlierReleaseByEventTime` covers the other orders.
