# Almost full disks refused work that fitted, and could strand a replica

`FullDiskIT` failed now and then on a loaded machine. The model that fixed it sampled the files of each node during its runs.

| Symptom | Cause | Fix |
|---|---|---|
| Writes were refused at 78 MB of 160 MiB | Four spare log segments kept 16 MiB on a full disk, and the output of a running compaction, up to 30 MiB, counted as data. | Spare segments are deleted below 1.5 reserves. Compaction output counts as free for growth, up to a quarter of a reserve. |
| A migration got 1021 directly after a `DROP` | Files are dropped after a delay and a flush, and the nodes' reports are up to 1.5 s old. | A start that lacks space waits for up to 20 s while a drop is pending or less than 5 s old. |
| A replica never caught up (seen once, after the first fix) | It was 7 MB behind when its peers trimmed their logs for space. The snapshot did not fit beside its tables. | A member that reports may lack up to one reserve of log, until there is no space for deletions. |

The first two failures did not recur in four runs before the fix, so their causes come from the samples and the code.

With a credit of half a reserve, 1 of 20 runs failed. A node ran out of space in a flush, kept about 30 MiB more than its peers
afterwards, and was suspended in the next test. Its files were not inspected. The credit is now smaller, a drop that fails for lack of
space is repeated, and a node below 1.5 reserves deletes the files of failed flushes and compactions. The last two have no test.
Three runs passed after that, too few to show that the failure is gone.

**Cost.** Below 1.5 reserves the log writes each segment twice. A refusal of a migration after a drop takes about 5 s.

**Tests.** Two new cases in `DiskPolicyTest`, and `MigrationDiskSpaceIT.waitsForTheSpaceOfARecentDrop...`.
 The existing cases of `FullDiskIT` are unchanged.
The new tests failed without the fixes.
