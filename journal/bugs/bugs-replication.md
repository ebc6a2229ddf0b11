# Bugs in replication and recovery

Seeds refer to the simulator as it was when the bug was found.

| Bug | Effect | Found by | Fix |
|---|---|---|---|
| A node that awaited a snapshot required no log position of a candidate. The argument for that held for one membership only. | A removed member was promoted with the vote of another removed member, and **lacked committed writes**. | Simulator, seed 2323: one in 20,000, after 340,000 seeds of a weaker fault schedule had missed it | The node requires its log base. `removedMembersCannotPromoteWithTheVoteOfANodeThatAwaitsASnapshot` |
| The primary stopped counting a replica that was behind its record, but never told it. | The replica was not readmitted in that epoch. | Simulator, 15 of the first 3,000 seeds | The primary sends `MarkStale`. |
| A membership change counted a replica that had not yet replied as verified. | A removal just after a promotion could leave no majority. | Reading the code for seed 288697 | Such a replica does not count for a change. |
| `quorate failover` succeeded at once if the node still believed in a primary. | Within a second of a silent loss of the majority, it reported a dead primary as reachable. | Scenario test `promotesNoLogThatLacksAWriteThatOneReporterForgot` | The node answers only after that primary has outlived the step-down timeout. |
| That fix waited for the primary to time out, and only then for the other voters. | The refusal took two timeouts, and the bound of the test was raised from 600 ms to 1,000 ms to match. | Review of the test change | A failover request probes the voters at once, so both timeouts run together. The bound is 600 ms again. |
| Pending commits that a snapshot had skipped never matched an applied entry. | Their clients would wait forever. | Review of `node.replica` | They complete with an unknown outcome. |
| A failed build was final until the process restarted. | The ready nodes lost their disks one after another before applying a committed cut-over, and the other builds had failed. No node could apply it or supply a snapshot, so the group had no primary. | Simulator, seed 677257 | A committed cut-over repeats the build. `repeatsFailedBuildOnceCutOverIsCommitted` |
| A node reported its readmission before that was fsynced. | It was given a vote, crashed and restarted stale, which left no majority. | Simulator, seed 885933 | It reports the earlier trust until the fsync. `reportsNewMemberAsVerifiedOnlyOnceThatIsDurable` |
| A snapshot transfer did not check the group identity. | After a recovery, an old member could supply diverged tables. | Review of `node.snapshot` | The request carries the identity. |
| A replica could flush tables beyond a divergent log tail whose truncation was not durable. | A recovery from that node after a power loss would apply the tail. | Designing `group recover` | The commit index waits for the truncation's fsync. |
| The primary stops its stream to a node when it appends that node's removal, so the node never learned of it. A retired node knew, but did not check. | Both answered direct reads with old data until stopped. | Review | The primary answers a non-member's probe with `NotMember`, and both refuse reads. `MembershipIT`, `GroupRecoveryIT` |
| The log recorded a trim, but not the installation of a snapshot. A node whose tables alone were later emptied or restored seemed to await that snapshot still, so its vote required only its log base. | With two more nodes down, a primary **lacked acknowledged writes**. | Review of `NodeReport.getRequiredPosition`. `promotesNoLogWithTheVoteOfANodeThatLostItsInstalledSnapshot` failed in 8 of 8 seeds, and `old_tables_in_majority` lost writes on processes. | The installation is recorded before any later entry counts, and such a node starts stale. The simulator has the fault and the defect. |
| A trim saved the new base first and the index of the tables second. | After a crash between the two, lost tables again looked like an awaited snapshot. | Simulator with the new fault, seed 753433: one in a million | Both are one record, `DurableState`. |
| A removal was allowed if the remaining voters were sufficient only together with unverified ones. | One of those turned out to be stale, and the group needed `trust-disk`. | Simulator, seed 255645 | A change needs a verified majority. |
| With two voters, the set "one larger than a majority" was capped at both. A deposed primary that had missed a new voter could append a removal and so reach two voters in a group of three. | With the other voter restored from an image, **an epoch started twice, or a primary lacked committed writes**. Groups of five cannot reach this state. | Simulator, seeds 782627 and 2002303: about one in a million | Two voters must both be verified. `MembershipTest` checks the intersections for 2 to 7 voters. |
| The list of snapshot sources was fixed at the request, when an empty node knows only those that the primary names. | If those died, the node never caught up. | Review of `ReplicaHandle`; the simulator ignores that list | The list is read for each round. `asksSourceThatBecomesKnownAfterTheRequest` |
| An empty or long-stopped node replayed every migration in the retained log. | Two minutes for 279 small migrations. | Promise check | An empty node takes a snapshot, and so does one that has spent a snapshot's time on a series of cut-overs. |
| The design keyed the disk witness by a disk id. | Erase a disk, rejoin, restore a copy of the first disk: it matched the witness that it had left behind. | Review of the design, before any code | The witness is keyed by node, and has a random id that changes when trust is lowered. |

## Failures that were the simulation's own

| Failure | Cause | Change |
|---|---|---|
| A new member never caught up (2 of 340,000 seeds) | The scaled-down window held 25 entries, less than the load during one 450 ms fsync. | The window holds 62 entries. Slow disks stay slow during the liveness check. |
| No primary after the faults (seed 288697) | A removal raised the number of verified nodes required, after the one point at which the test applied `trust-disk`. | The test applied the rule every 5 s. That was weaker, and [is reverted](../checks/test-change-review.md#restored-checks). |
| A migration never ended (544 of 20,000) | Two nodes dead and one build failed: no majority can be ready, and the dead nodes may return. This was a gap in P4, not in the test. | The primary now [rolls back after a timeout](../checks/test-change-review.md#the-last-exemption). |
| A replacement never ended (seed 13933) | At a fixed 100 ms retry interval, the test moved the primary away just as often as a migration moved it back. | The interval is random. |
| No node applied a cut-over (seed 14383) | The simulated node stopped applying once a failed build made it request a snapshot. A real node continues. | The model continues too. |
| A migration never ended (seed 462602) | With fsyncs of about 550 ms the scaled-down window carried 55 entries a second, and clients that never waited sent 66. The backlog reached 1,060 entries. | In the liveness check, clients wait while two windows of writes are pending, as real sessions do. |
| A candidate gave up at once, 45,000 times (seeds 1407597 and 1796517) | The simulator told a node that its own address refused connections. A real node never connects to itself. | It reports peers only. |
