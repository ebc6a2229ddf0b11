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

Snapshots could still give the damaged copy a majority of all voters, which is [fixed below](#snapshots-that-confirm-each-other).

**Tests.** `letsNoSingleUnopenedVoterWinOrLose` and `overrulesNoDisputedNode` in `RangeVerdictTest`. `ExternalChangeIT.keepsUnchangedMinorityInServiceUntilRepair`
replaces `repairsAChangedMajority`, which required two voters to overwrite three: the digests of this bug.

## Evidence of a write

The damaged voter still served alone until `group repair`. Its digests equal those of four changed voters beside an intact one, so the verdict needs
evidence of whether the tool wrote.

| Option | Result |
|---|---|
| Record the sequence number and the column families at a shutdown | No record after a crash, which is when an operator inspects the files |
| Compare only those two | `deleteFilesInRanges` removes rows and changes neither (`ExternalChange.DELETE_FILES`) |
| **Keep a hard link to the store's MANIFEST** | A tool's open replaces the MANIFEST, so the link has the state at the shutdown or crash. RocksDB reads both, and the node compares the sequence numbers, the column families and their files. It costs one link at a start, and two read-only opens after a tool's. |

An open that changed none of them counts as none. The four nodes then serve at once, and the check repairs the fifth.

**Limits.** A compaction or a harmless write by the tool counts as a change, because it cannot be told from a harmful one without a comparison; the verdicts above
then apply. A tool that appends to the MANIFEST (`reuse_manifest_on_open`, off by default) always counts as a change, unless a second tool then replaces that MANIFEST.

**A later finding.** The suspicion that one replaces the finding that protects an absent node was wrong: findings with different nodes coexist, and one ends only after a scan
with all of its nodes (`OpenFindingsTest`). The real gap was an opened node that was absent when the finding was made, and so was not named. Now no opened node is overruled in an index with an
open `no_majority`.

**New members.** The primary refuses a new member, and a vote for one, while a `no_majority` is open. The test is in `Replica.changeMembership`, so it covers `node add`,
`node replace` and the admin API. A sole voter drops the finding, because a recovery or a restore is the operator's choice of that copy, and its group must be filled again.
A voter that has lost its disk still gets a snapshot, which [counts as a copy](bug-silent-damage-is-served.md#snapshots-and-new-primaries). `CopiedMajorityIT` has the refusal.

**Tests.** `ExternalChangeTest.ignoresOpensWithoutWriteAfterCrashes` failed without the link. `ExternalChangeIT.repairsDamagedVoterIfEveryOtherWasOnlyOpened` replaces the expected failure in
`RangeVerdictTest`, whose input stated that the four were suspect. The cases of `ExternalChangeTest` and `ExternalChangeIT` that need a suspect node with intact rows now delete an absent key instead of only opening.
`RangeVerdictTest.overrulesNoDisputedNode` now has a finding that does not name the overruled nodes.

A compaction cannot be excused either. It deletes the files that would show the earlier rows, and leaves the same evidence as `deleteFilesInRanges`. Four equal nodes that one tool has
changed, beside one that it has not, are then the same observation whichever side is wrong. Serving neither side would stop the group after every harmful tool, so the untouched side serves, under an alert.

## Snapshots that confirm each other

**Symptom.** Two of five nodes lost their disks and copied a damaged one, while the two intact nodes lagged. When those returned, they were quarantined.

**Cause.** A snapshot is no evidence until a third node has confirmed it, and the other snapshot counted as that node.

**Fix.** `SnapshotGuard` needs two agreeing nodes that hold no unconfirmed snapshot, or every voter. The finding is then `no_majority`.

**Cost.** While a voter stays down after a recovery, the copies of its source can remain unconfirmed. Damage to that source then waits for `group repair`.

**Test.** `RepeatedCopyIT` failed without the fix.
