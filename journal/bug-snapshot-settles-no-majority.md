# A snapshot settled `no_majority` in favor of the damaged voter

**Found by** a model that tested the [fix for opened majorities](bug-externally-changed-majority-stops-group.md).

**Symptom.** One voter had a wrong value, and a tool had only opened the other four. One of those lost its disk. Two minutes later the other three
were replaced without a command, and all five served the wrong value.

**Cause.** The empty node installed a snapshot of the damaged one, and two unopened voters decided alone, although they held one copy.

**Fix.** A copy wins only with a majority of all voters and of the unopened ones. Two snapshots would still give it both, so an opened node that an open
`no_majority` of the index names is never overruled. Only `group repair` decides then.
Refusing the snapshot was rejected, because the group could not replace a lost voter until the operator chooses.

**Cost.** Three nodes of five that a tool has changed wait for `group repair`; they were repaired automatically. So does one changed node, if too few voters ran
at its first comparison. A new node serves the unopened voter's copy, right or wrong, under the alert.

**Limit.** If snapshots give the damaged copy a majority of all voters before any comparison, it wins, as it does without a tool.

**Tests.** `letsNoSingleUnopenedVoterWinOrLose` and `overrulesNoDisputedNode` in `RangeVerdictTest`. `ExternalChangeIT.keepsUnchangedMinorityInServiceUntilRepair`
replaces `repairsAChangedMajority`, which required two voters to overwrite three: the digests of this bug.

**Open.** The damaged voter serves until `group repair`. `RangeVerdictTest.reportsDamagedVoterIfEveryOtherWasOpened` is the expected failure.
Its digests equal those of four changed voters beside an intact one, so a fix needs evidence of whether the tool wrote.
