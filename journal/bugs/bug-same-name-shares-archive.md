# A restore used the archive of an earlier group with the same name

**Found by** a model that tested the operator's tools, by reading.

**Symptom.** After a group was created under, or renamed to, an earlier group's name, a restore to a point that its own history lacks returned the other group's table, with exit code 0.

**Cause.** Timelines are stored by the group's name, and `RestorePlanner` took every earlier one for a generation that the group had replaced.

**Fix.** The primary's status and each base backup name the group's ancestors. Without `--group-id`, another timeline must be an ancestor, or start after an ancestor's, as one does that a restore has replaced.
A directory for each lineage was rejected, because the loss of a cluster leaves only the name to find it by.

**Gap.** A stopped group that was never recovered has no `generation` in its file, so `restore --to` still installed the earlier group (`tester2/group-restore-uses-earlier-group`, by a model that tested this fix).
The newest timeline that starts after the end of the selected one now stands in for the unknown id.

**Limit.** Without a base backup of the later group from this release, such a restore gives what the name held at that time. It prints the `group_id`.

**Tests.** `ArchiveSettingsIT.restoresFromAnEarlierGroupWithTheSameNameOnlyByGroupId`, `RestorePlannerTest.acceptsOnlyAncestorsAndTheGenerationsThatFollowOne`, `RestorePlannerTest.findsTheNewestTimelineThatStartsAfterTheEndOfTheSelectedOne`.
