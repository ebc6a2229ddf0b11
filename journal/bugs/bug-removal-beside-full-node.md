# `node remove` beside a full replica stopped the group

**Found** by a model that tested the operator's commands.

**Symptom.** One of three nodes was suspended with a full disk. The removal of the other replica was accepted and never committed, and
the primary stepped down every 4 s until the command gave up.

**Cause.** The check of a membership change counted every reachable verified voter. A full one discards entries, the membership entry
included, while its own membership has a majority with space. One that awaits a snapshot counts toward no commit.

**Fix.** The primary refuses a change whose majority needs such a node. It takes the full ones from the storage reports, and only while
the current membership has a majority with space, so a group that is full as a whole can still replace its nodes.

**Tests.** `FullDiskIT.refusesARemovalThatLeavesNoMajorityWithSpace` and
`AbsenceScenarioTest.refusesARemovalWhoseMajorityNeedsANodeThatAwaitsASnapshot` failed without the fix.
