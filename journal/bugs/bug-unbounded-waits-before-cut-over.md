# One slow node could delay a cut-over without a short bound

A model that reviewed the history found two such waits, and one that tested the core a third.

| Wait | Cause | Fix |
|---|---|---|
| For a nearly ready replica, up to an hour after a 20-hour copy | 9a37f72 had removed the promised cap | At most 60 s again. A node that needs longer is left out and catches up. |
| For a slow primary, forever | 250 ms of apply lag restarted both timers, and a low estimate started neither | A switchover after 5 minutes far behind, or 5 minutes beyond the tolerated delay |
| For a slow primary, twice as long as a postponement | The tolerated delay was computed when the cut-over was allowed, and again after each loss of the ready majority | It is computed once, when a majority is first ready |
| For a switchover, forever | The target with the least lag was chosen again after each refusal | The ready nodes are tried in turn |

`CutOverDeciderTest.switchesOverFromPrimaryWithConstantApplyLagOrEstimate`, `doesNotTolerateALongerDelayOfThePrimaryAfterAPostponement` and `triesEachReadyNodeAsTheTargetOfASwitchover` failed
without the fixes. `MigrationControllerTest` asserted the uncapped grace period; it now asserts the cap, and failed without it.

The [write hold](bug-write-hold-doubles.md) and the [numbering](bug-locked-row-stalls-numbering.md) have their own files.
