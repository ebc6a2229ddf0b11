# Three externally changed nodes outvoted the two intact ones

**Found by** a model that tested the fixes of `group repair` and of externally changed tables.

**Symptom.** The intact nodes were quarantined for `extra_rows`, and the group had no primary.

**Cause.** Nodes that awaited their comparison counted toward the majority of a range.

**Fix.** If digests differ, the primary asks which nodes another program has opened, and the majority of the other voters decides, if there are at least two.
The first version let one suffice, and a model that tested it made a damaged node overwrite four that a tool had only opened.
The second let all voters decide in that case, and the next tester made the changed nodes overwrite the intact one, or quarantine it and leave no primary.
The two histories give the same digests, so no automatic choice is right. If the only unopened voter is outside the majority, the finding is now `no_majority`:
nothing is replaced, that voter stays the primary, and the others stay suspended until `group repair`.
A [later fix](bug-snapshot-settles-no-majority.md) extended this to any unopened minority.
A node that does not answer the question counts as absent for that range; it counted as unopened.
Treating them like the pending nodes of a repair was rejected, because their extra rows would lose their protection.

**Cost.** One more round trip for each differing range. If the only unopened voter is the damaged one, it serves, with an alert, until the operator chooses.

**Tests.** `ExternalChangeIT.keepsUnchangedMinorityInServiceUntilRepair` and `RangeVerdictTest.letsNoSingleUnopenedVoterWinOrLose`. The missing answer has no test.
