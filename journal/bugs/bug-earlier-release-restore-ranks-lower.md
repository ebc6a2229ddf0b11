# A restore by an earlier release ranks below an older recovery

**Found by** a model that fixed [the same order for recoveries](bug-earlier-release-recovery-ranks-lower.md), and reproduced on real processes by another. **Fixed.** [The cluster file now names the generation](../group-generations.md), which has replaced the ranking and the tests below. Both histories are refused until the file decides.

**Symptom.** During an upgrade, a group is recovered from the upgraded n1, which then fails. 6b45cd6 restores a backup to n2, which takes writes. When n1 starts with its data,
both are writable. `status` chooses n1, which lacks those writes, and reports n2 as a critical problem.

**Cause.** 6b45cd6 starts a restore in the epoch range after the backup's, and records no time for it. The range of this release's recovery is from the clock, and is higher.

**Why no ranking of their reports is right.** These two histories were run with 6b45cd6 on n2:

| History | Current group |
|---|---|
| Restore to n2, which is not started. Recovery from n1, a write, n1 stops. The host of n2 starts, then n1. | n1 |
| Recovery from n1, a write, n1 stops. Restore to n2, which starts. n1 starts. | n2 |

In both, n2 reported epoch 1000001, the same log indexes, no `usage`, and one event: a promotion with the cause `no primary since g1-n2 started`, after the last use of n1.
Only the random group identity, the times and the host's load differed. So a rule that ranks the second history right ranks the first one wrong, and the released code of n2 cannot report more.

**Failed attempt.** Taking any promotion in the restore's range as its time makes the test below pass, and fails the case "later restart" of `ranksRecoveryOfEarlierReleaseByEventTime`,
which has the reports of the first history. That error is the worse one: the current group would retire, and leave only an old backup writable.

**Rejected by reasoning.** The commit index as a sign of use: on the idle n2 it rose from 7 to 9 in 25 s. The write rate in the status: it covers one sampling interval,
and signs of use that were less exact than `UsageMarker` have [retired a current group](bug-abandoned-recovery-captures-routers.md) before.

**Avoidance.** Upgrade a node before a restore to it, and never start a host of a replaced group with its data.

**Test.** `ReportedIdentityTest.retiresRecoveryForLaterRestoreByEarlierRelease` is an expected failure.
