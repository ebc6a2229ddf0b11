# After a restore of the coordinator group, a group that was shown as paused cut over despite `cancel`

**Found.** A model that tested the operator's commands restored a backup in which a group was still queued, although it had started since.

**Cause.** A coordinator never asked the group of a pending task. `cancel` ended that task in the store only, and when the
coordinator then found the running migration, it adopted it without the cancellation.

**Fix.** A coordinator asks the group of a pending task while that is paused, and before each control, and admits the task if the
group has started. If the group is unavailable until after the `cancel`, the adoption keeps the cancellation: for a task that a restore
paused, and for a migration that started before the `cancel`. A direct start after a `cancel` is still obeyed. Marking every restored
task as admitted was rejected, because `resume` would then start all groups at once.

The same cause made `revert` omit a group that had completed since the backup. The tester also read that a coordinator reviewed its
settled rollouts only once after a group's restore, even if that group did not answer; it now repeats the review.

**Cost.** One request in each round for each paused, pending group.

**Test.** `RolloutServiceTest.pausesAndCancelsGroupThatStartedAfterBackupOfRollout` and
`cancelsUnavailableGroupThatStartedAfterBackupOfRollout` failed without the fix. `revertsGroupThatCompletedAfterBackupOfRollout` and
`reportsReviewAsIncompleteUntilRestoredGroupAnswers` were written after it. `InMemoryRolloutStore` can restore a rollout, and `FakeGroups` can fail requests.
