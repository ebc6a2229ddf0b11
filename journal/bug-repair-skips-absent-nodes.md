# `group repair` ended without comparing absent nodes

Found by a model that tested recovery. Two nodes were paused during a repair, and served the rejected copy afterwards.

The repair ended once a pass had covered the chosen node, whichever other nodes it had missed.

The replicated state now lists the missed members. A listed node refuses reads and promotion, and requests a pass. If it
differs, it is repaired from the chosen node, even if it has extra rows. Keeping the chosen node as the only reference until
then was rejected, because later damage to that node would replace every other copy. The majority of the unlisted voters decides.

The cost is that a node which missed any range of the pass is out of service for one more pass. A returning node learns of
the list by applying the log and polls it every 250 ms, so it can serve its copy for that long.

Tests: `GroupCheckIT.replacesExtraRowsAndTheirCheckpointsOnceTheMajorityIsChosen` needed a second `group repair` for the
node that had been absent, and now requires that the first one covers it. `RangeVerdictTest` has a new case.
The first test fails if the repair ends without listing nodes.
