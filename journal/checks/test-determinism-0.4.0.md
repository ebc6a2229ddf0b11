# Two tests that failed by chance before 0.4.0

CI failed two tests at c3f8f2f4 that had passed on the development machine. Only the descriptions of their waits were known.

## `DiskFaultIT.rebuildsTheTablesIfASectorIsUnreadableDuringAStart`

**Cause: the test.** It chose the table file for its fault while the node ran, and then restarted the node. RocksDB rewrites a file that has no older file below it
once any snapshot is released, to clear its sequence numbers. The table has such a file if the flush of the preceding `DROP DATABASE` falls outside its inserts.
After a rewrite, the fault named a deleted file, and the start succeeded.

The timeout itself did not recur in 28 runs. Listings of the files showed the rewrite just after the restart in 1 of 6 runs that followed the two preceding tests.
Wrong guesses: an empty or deleted file that `ReadErrorProbe` counts as unreadable, a second hard link, and the row's text in a file of metadata.

**Change.** The test chooses the file between a clean stop and the start with the fault. Its assertions are the same.
`damageFoundByReadIsRepairedFromPeersWithoutRestart` had the same race, and now flushes an older file first.

## `RestoredRolloutIT.pausesRolloutThatWasCancelledAfterBackupOfCoordinatorGroup`

**Cause: the test, and a [bug](../bugs/bug-restored-canary-is-replaced.md) nearby.** The preceding test restores `g2`. Until the coordinator's next review, once a second, has compared
the older rollouts with it, `g2` cannot start. A fast machine submits the rollout before that, so `g3` takes the only slot, for 5,000 s at one row a second.

12 runs on 4 busy cores passed. With a review every 8 s, 1 of 2 runs failed with CI's message.

**Change.** No order is promised without canaries, so the test gives its two roles to the groups in the order in which they start. It passed twice with the slow review.
The class also waits until a group has the migration before it takes a backup, because a rollout reports `running` from the admission.
