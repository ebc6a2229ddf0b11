# A node without its build was shown as unreachable

**Found by** a model in [a run at nearly full size](../time-breakdown.md).

**Symptom.** After a replica had deleted its build for lack of disk space, `migration show` named its phase `unreachable`, although it ran.

**Cause,** from the code; the delay was not reproduced on a small table. A suspended build restarts once it fits, and each step of the thread that sends the node's reports estimated its size anew.
An estimate splits the table by its files' indexes and reads rows of 16 ranges. On a large, cold table on a saturated machine, that can exceed the 500 ms after which a report is outdated.
A report that did arrive named the phase `backfill`, with 0 rows.

**Fix.** The disk decisions about builds have their own thread, and reuse an estimate for 5 s instead of repeating it every 50 ms. Such a build has the phase `suspended`. Release 0.2.0 drops a report with an unknown
phase, so below group version 4 it is still sent as `backfill`, with the reason.

**Rejected.** Showing the last report for longer would hide a dead node for as long, and the cut-over decision and the admission of other migrations would still miss the reports. Caching alone leaves a gap every 5 s.
My first guess, a negative free space that the report cannot encode, was wrong.

**Tests.** `MigrationDiskSpaceIT.deletesUnfinishedBuildOnLowSpaceAndBuildsItAgainLater` now also expects the phase, and `MigrationMessageTest` the version. No test covers the delay.
