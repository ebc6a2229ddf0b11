# A repeated `user remove` reported an account as absent in a group that still had it

**Found.** A model that tested rollouts and the operator's commands removed an account twice while one group was down. The second
error said that it did not exist in either group.

**Cause.** The command kept the "does not exist" failures when no group succeeded, and printed the first failure for all groups.

**Fix.** "Does not exist" is reported only if every group says so. All account commands print each distinct failure with its own
groups.

**Test.** `PartialFleetIT.namesOnlyUnavailableGroupInRepeatedUserRemoval` and
`GroupResultsTest.describesEachFailureWithItsOwnGroups`.
The first failed with the earlier command.
