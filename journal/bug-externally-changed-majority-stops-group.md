# Three externally changed nodes outvoted the two intact ones

**Found by** a model that tested the fixes of `group repair` and of externally changed tables.

**Symptom.** The intact nodes were quarantined for `extra_rows`, and the group had no primary.

**Cause.** Nodes that awaited their comparison counted toward the majority of a range.

**Fix.** If digests differ, the primary asks which nodes another program has opened, and the majority of the other voters decides, if there are at least two.
The first version let one suffice, and a model that tested it made a damaged node overwrite four that a tool had only opened (`RangeVerdictTest.letsNoSingleUnopenedVoterDecide`).
Treating them like the pending nodes of a repair was rejected, because their extra rows would lose their protection.

**Cost.** One more round trip for each differing range.

**Test.** `ExternalChangeIT.repairsAChangedMajority`.
