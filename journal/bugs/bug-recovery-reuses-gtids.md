# A recovery gave one GTID to two transactions

**Found by** a model that tested consumers of the binary log (`connectors/recovery-reuses-gtids`).

**Symptom.** After a recovery from a deposed primary, a MySQL replica kept a discarded row, skipped recovered ones, and reported no error.

**Cause.** The survivor's uncommitted tail kept the old group's source, although a later primary had used those numbers.

**Fix.** The lineage ends the old group at the last entry that the survivor knows to be committed, and the tail gets the new source. A running stream checks the group id
before each transaction, because it would otherwise send that tail under the old one.

That alone would fail every consumer of a survivor that has restarted, whose commit index falls back to its last flush. So `CommitPositionFile` keeps the position, written
by its own thread at most every 10 ms and never fsynced. It counts only if the log holds that epoch at that index.

**Cost.** A consumer gets error 1236 if it has an entry that the survivor holds but did not know to be committed. That is the last round trip before the failure, or after a power
loss of the survivor up to the kernel's writeback delay. Its GTID set is the same as that of a consumer of a later primary, so no rule could tell them apart.

**Rejected.** A source for each epoch is exact, but every promotion would lengthen every consumer's GTID set for good. A second source that counts the promotions detects
the divergence exactly, but still gives one GTID to two transactions.

**Tests.** `LineageScenarioTest`, `CommitPositionFileTest`, `BinlogRecoveryIT`. The cost is an expected failure in `LineageScenarioTest`.
