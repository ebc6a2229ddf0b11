# A `DELETE` on full disks sometimes exhausts the primary's reserve

**Found by** `FullDiskIT.refusesGrowthUntilSpaceIsFreed`, in 2 of about 22 runs on a loaded machine, on 1fe99c1 and 68e76fc. Twenty runs on 445575f did not show it,
although the disk budget's code has not changed since. **Open; no fix was tried.**

**Symptom.** The primary's log waits for free space, the primary steps down, and the `DELETE` gets error 1180.

**Suspected cause.** Deletions are admitted down to a quarter of the reserve by a measurement that is up to 500 ms old, while the flush and compaction of earlier deletions take space without admission.

**Test.** That test fails when it happens. There is no deterministic trigger, and so no expected failure.
