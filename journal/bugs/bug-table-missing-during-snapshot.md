# Every table was missing for an open transaction while its replica downloaded a snapshot

**Found by** a model that tested replication and storage.

**Symptom.** Error 1049 for an existing database, until the snapshot was installed.

**Cause.** The replica had discarded its tables and relied on its refusal of reads. A transaction with a snapshot skipped that refusal, and was
planned against the empty catalog. It could also go on reading on a quarantined or removed node.

**Fix.** A query with a snapshot skips only the confirmation by a majority. A missing table or database, `SHOW` and system tables check the
refusal again after they have read the catalog, because the tables can be discarded just after the first check.

**Cost.** An open transaction gets 1290 while its replica refuses reads.

**Tests.** `ReadRefusalTest.refusesSnapshotReadOnUnreadableReplica` and `refusesReadWhoseTablesAreDiscardedAfterItsCheck`, which fail at 6b45cd6.
