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

## The search for other races

The new tests were read, and then repeated with one of these changes each. Starvation alone found nothing; delaying one kind of background work did.

| Change | Runs of classes | Failed |
|---|---|---|
| Two to eight cores, at a load average of 60 to 180 on 32; for the first integration tests also up to 6 ms, and rarely 120 ms, for each fsync | About 120 | None |
| Periodic tasks up to five times as rare, and no fsync | 17 integration tests | None |
| Up to 250 ms for each fsync of a compaction, and 30 ms for one of a flush, by a preloaded library | About 75 | The three below |
| Up to 60 ms after 1% of the wake-ups of every thread, by a preloaded library | About 160 | None |

- `SnapshotTransferTest` expected a file to survive a flush that starts a compaction. Its source now has no compactions.
- `TreeShapeTest.opensFewFilesAtAStart` counted the files that a compaction opens at the start. It now closes the store without a backlog.
- `LookupFallbackTest` disabled compactions while one was running, whose output then escaped the damage. It now waits for that one.
- By reading: `ApplyAfterDamageTest` could damage a file that was being rewritten. `DiskFaultIT`, `RecoveryFixture` and `DirectoryLayoutIT` read a replica that might not have the table yet, or not serve.

No assertion changed. A timeout of `Polling` now names its line and last value, and the summary of `bin/test` has the last error of up to three processes.

**Remaining.** `BackupFaultIT.quarantinesSourceWhoseCachedBlockIsCorruptOnDisk` and `CompactionDamageIT` damage a file of a running node, which a rewrite could replace. Both passed with slow compactions.
With the slow compactions, the new wait of `TreeShapeTest` times out; with the slow fsyncs the whole class takes 29 s.
