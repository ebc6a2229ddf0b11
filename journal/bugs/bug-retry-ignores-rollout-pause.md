# `retry` cut a group over while its rollout was paused

**Found** by a model that tested the operator's tools. The script is `operator/retry-ignores-rollout-pause`.

**Symptom.** After `pause` and `retry` of a halted rollout, the output said `paused`, but the retried group built and cut over.

**Cause.** A pause does not apply to a task that has ended, and a retry gave that task new controls.

**Fix.** `Rollout.applyControl` pauses the retried tasks if every unfinished task is paused. A pause of only some unfinished groups does not hold a retry back.

**Test.** `RolloutServiceTest.retriesPausedRolloutOnlyAfterResume` failed without the fix.
