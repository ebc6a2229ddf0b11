# Three ways to a wrong answer about a rollout

**Found.** A model that tested rollouts and the operator's commands suspected two of them from the code, and the model that fixed
rollouts noticed the third.

**Cause.** A coordinator compared only the five newest settled rollouts with their groups, so a revert of some groups of an older
one was no problem in `status`. A read that failed after a start or control was stored gave exit code 3, "nothing was changed".
Commands used the first coordinator that answered, even one that could not reach the rollouts.

**Fix.** The original of a recent revert is compared too. A failed read after the update is an unknown outcome. That makes it safe
for a command to try the next coordinator after one that has changed nothing; without a majority in the coordinator group it now
waits 10 s for each.

**Test.** `RolloutServiceTest.listsPartialRevertOfOldRolloutAsProblem` and `reportsUnknownOutcomeIfReadFailsAfterControlIsStored`,
which both failed without the fix. `InMemoryRolloutStore` can fail its reads. The step to the next coordinator has no test, and
was not reproduced.
