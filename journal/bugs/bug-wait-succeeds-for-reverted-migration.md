# `--wait` succeeded although a group had reverted the change

**Found** as a lead by a model that tested the operator's tools, and reproduced on two groups.

**Symptom.** One group completed and reverted a migration. A rollout with the same id and statement then exited with 0 under `--wait`, with the old layout in that group.
So did a repeated `start` of that group alone.

**Cause.** A repeated id returns the existing migration, which stays `completed` after its revert, and the exit code depended only on that state.

**Fix.** Every command with `--wait` exits with 1, and names the groups, if a selected group has completed the revert. Running the change again was rejected: a delayed
repetition of `start` would undo the operator's revert.

**Test.** `RolloutIT.failsWaitIfAGroupHasRevertedTheChange` failed without the fix.
