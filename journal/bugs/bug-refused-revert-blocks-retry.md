# An impossible revert of a rollout cancelled groups and blocked its retry

**Found.** A model that tested rollouts and the operator's commands reverted a halted rollout that drops a column. The command
exited with 1 and cancelled the pending group, and `retry` then claimed that the rollout was reverted.

**Cause.** The coordinator ignored that the groups had reported the revert as impossible, and counted a pending group of the
halted inverse as reverted.

**Fix.** `ControlValidator` refuses the revert, with the group's reason, before anything is stored. A retry is refused only while
the inverse is active or once it has changed a group, which also covers an inverse that rolls back on a row.

**Test.** `RolloutServiceTest.refusesImpossibleRevertWithoutChangingRollout` and `retriesRolloutWhoseRevertChangedNoGroup`.
`FakeGroups` can refuse reverts.
Both tests failed without the fix.
