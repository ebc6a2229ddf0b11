# Without a coordinator, a control of a rollout reached only its canary

**Found.** A model that tested rollouts and the operator's commands killed the coordinator during a canary. `pause` and `revert`
exited with 0, and the returning coordinator changed every group.

**Cause.** The command took an id that only one group knew for a migration of that group. A reverted canary also counted as a
success.

**Fix.** A group now reports whether a rollout has fenced the migration. Without a coordinator, a control of such a migration is
refused unless `--groups` names one group. Below group version 3 the group cannot tell, so every migration then needs `--groups`.
A reverted canary counts as missing, and the next group becomes the canary.

**Test.** `PartialFleetIT.refusesControlsAndReportsNoEndOfRolloutWithoutCoordinator` and
`RolloutServiceTest.countsRevertedCanaryAsMissing`.
Both failed without the fix.
