# `group repair` ended without comparing absent nodes

Found by a model that tested recovery. Two nodes were paused during a repair, and served the rejected copy afterwards.

The repair ended once a pass had covered the chosen node, whichever other nodes it had missed.

The replicated state now lists the missed members. A listed node refuses reads and promotion, and requests a pass. If it
differs, it is repaired from the chosen node, even if it has extra rows. Keeping the chosen node as the only reference until
then was rejected, because later damage to that node would replace every other copy. The majority of the unlisted voters decides.

The cost is that a node which missed any range of the pass is out of service for one more pass.

The first version only polled the list, every 250 ms, and a returning node served its copy for that long. `PendingComparisonGuard` now
suspends it before the entry with the list is stored, and at a start with a stored list. Apply therefore decodes each saved state of
the check. Until a running node applies that entry, it is a lagging replica, and serves its old rows within the limit on their age.
Suspension [now starts with the repair](bug-uncompared-node-serves-during-repair.md).

Tests: `GroupCheckIT.replacesExtraRowsAndTheirCheckpointsOnceTheMajorityIsChosen` needed a second `group repair` for the
node that had been absent, and now requires that the first one covers it. `RangeVerdictTest` has a new case.
The first test fails if the repair ends without listing nodes.
`PendingComparisonGuardTest` failed without the call in `Applier`. No test measures the former window on real processes.
