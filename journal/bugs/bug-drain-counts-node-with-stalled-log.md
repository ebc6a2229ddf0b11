# `drain` and `status` counted a replica that could not fsync

**Found by** a model that tested the core, as a lead. A model that fixed bugs reproduced it on five nodes, by freezing one replica's ext4 file system.

**Symptom.** `status` showed `failures_tolerated=2` and no problem. `drain` accepted two other nodes, and writes stopped when those were killed.

**Cause.** The replica receives and applies the entries that the others commit, so it stays `streaming` or `lagging` until its data is 30 s old. Its status said nothing about its log's durability.

**Fix.** The status has `log_stalled`, which is true while an fsync is older than the stall timeout of 4 s, the same condition that prevents a promotion. Such a node is a problem in `status`,
and counts neither in `failures_tolerated`, nor for `drain`, nor as a target of a primary's move. With the same fault, `status` showed 1 and the second `drain` was refused.

**Cost.** One field, which earlier releases ignore and do not report. A hang is noticed only 4 s after the next log entry.

**Tests.** `DiskFaultScenarioTest.reportsStalledLogOfReplica` and `GroupReportTest.excludesNodeWithStalledLogFromFailureToleranceAndAvailability`.
