# Without a coordinator, `--wait` reported a rollout as completed after its canary

**Found.** A model that tested rollouts and the operator's commands killed the coordinator during a canary. `migration show
--wait` exited with 0 while two groups had the old layout.

**Cause.** The command summarized the groups that had the migration, and took their end for the end of the rollout.

**Fix.** A report that may lack selected groups is `blocked` instead of `completed` or `ready`, in `show` and in `list`. `--wait`
keeps asking for the whole selection, and continues once a coordinator answers. The cost: while none answers, a finished rollout
of some of the groups is `blocked` too, unless `--groups` names them.

**Test.** `PartialFleetIT.refusesControlsAndReportsNoEndOfRolloutWithoutCoordinator`.
It failed without the fix, but at an earlier assertion, the one about `pause`.
