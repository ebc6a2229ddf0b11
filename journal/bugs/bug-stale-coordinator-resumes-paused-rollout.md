# A coordinator with an outdated read resumed a paused rollout

**Found.** A model that tested rollouts and the operator's commands stopped one of two coordinators after its read, and ran
`pause` and `complete` through the other. The first then sent `RESUME`, and both groups dropped a column.
[rollouts.md](../rollouts.md) had noted the same window for a start that a group refused: a delayed copy could succeed while the
rollout listed the group as rolled back.

**Cause.** Requests carried only the attempt number. The design assumed that the next round corrects a late control, but nothing
corrects a cut-over.

**Fix.** Each task has a revision. A coordinator commits it in the group as a fence before any other request, and the group
rejects, when it applies them, the entries of lower revisions. A check on the primary alone would miss a start that waits for a
table lock. A refusal is recorded only after the fence is above the refused request. If a group is ahead of the stored revision,
as after a restore, the coordinator raises the stored one, which fails for an outdated read. A retry that is cancelled before its
start is no longer sent, because it could cut over first, and a group that refused its start is now compared with the rollout like
the others. It costs one log entry for each start and control. A group below version 3 has no fences and keeps the old window.

**Test.** `RolloutServiceTest`, `StoredMigrationsTest.rejectsEntriesBelowRolloutFenceAfterReload` and
`PartialFleetIT.rejectsResumeThatWasComputedBeforePause`. `FakeGroups` implements the fence and the real statement of a revert;
`SimulatedStore` got the two new methods of its interface.
The unit tests of the fence failed with it disabled; the integration test was not run that way.
