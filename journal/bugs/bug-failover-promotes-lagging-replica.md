# A failover promoted the one lagging replica

**Found** by a model that tested the core.

**Symptom.** A replica was paused for 45 s during updates of 2,000 rows each, and the primary was killed while that replica replayed them. The replica was
promoted although three others were current, and the group had no primary for 25 to 35 s; with a costly `CHECK`, for 96 s. No data was lost.

**Cause.** `Nomination` measured a backlog only in entries, coarsely, and broke ties by node id. 2,400 large entries ranked like none. `Switchover` used the same count.

**Fix.** A node that has not applied an entry that it has known as committed for 2 to 4 s (`ApplyLag`) reports the readiness that a recently failed node
reports, so no message changes and earlier releases rank it lower too. Among such nodes, the smaller backlog wins. A switchover to one is refused while another replica
is current. Reporting `DELAYED` was rejected: if every replica lagged, they would tie with one that waits for a build for hours.

A new member's vote still depends only on the count, because a vote needs its log and not its tables.

**Tests.** The three tests of `PromotionScenarioTest` that call `delayApplyForSeconds` failed for every seed without the fix.

**A regression of that fix**, found by a model that tested it: while the current replicas applied one large transaction, a replica that had been paused ranked first, because it knew of no
commit that it lacked. A node that has applied no more than a lagging one now has the same rank. `prefersLaggingReplicaToOneThatLacksEvenItsAppliedEntries` failed without that.

**That fix was also incomplete.** The same model saw the original outage in one of three runs: a resumed replica gets the whole log within a second, before its backlog has an age.
A node whose 4 MiB apply queue overflows now has the lower rank at once. `LaggingReplicaIT` failed without that in two of three runs.
A switchover counts another replica as current only if that one could be its target; `acceptsSwitchoverToLaggingReplicaIfOnlyANonVoterIsCurrent` fails without that.
`ApplyLoopTest.lowersReadinessAsSoonAsFewLargeEntriesOverflowTheQueue` tests the overflow deterministically, and `prefersAnotherReplicaToOneWhoseLargeBacklogHasNoAgeYet` its effect on a promotion.
