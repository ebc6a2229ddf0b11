# A migration with the id of a rollout could not be shown or controlled

**Found.** A model that tested rollouts and the operator's commands repeated the command of a finished rollout for one more group.
The migration started, but `show`, `cancel` and `list` did not find it.

**Cause.** A start in one group did not look for a rollout, and the other commands asked no group once a rollout had the id.

**Fix.** A start in one group with `--id` returns that group's part of the rollout, or is refused if the rollout has other groups
or another statement. Such a pair can still arise while no coordinator answers, or if the rollout comes second. `list` therefore
shows both, and `--groups` selects the separate migration. It costs such a start one request to a coordinator.

**Test.** `PartialFleetIT.keepsMigrationWithIdOfRolloutControllable` and `refusesIdOfRolloutForAnotherGroup`.
Both failed with the earlier commands.
