# A damaged MANIFEST on one replica failed every backup

**Found by** a model that tested the core.

**Symptom.** With one changed bit in the RocksDB `MANIFEST` of the running source, 4 of 4 backups failed while `status` showed no problem. 6b45cd6 has it too.
With a zeroed record header the command saw the damage, but the node was not quarantined.

**Cause.** An open store never reads its `MANIFEST`, but each checkpoint copies it. `SnapshotServer` passed on the failure to open that copy without marking the store as damaged,
and `BackupCreator` selected the same node again. RocksDB takes a zeroed header for the result of a crash, so such a copy can even open.

**Fix.** `Store.verifyCheckpoint` checks the checksum of every record of the copy, opens it, and marks the store as damaged if either shows corruption. The node is then quarantined and repaired,
whether a backup or a peer asked for the checkpoint. After any failed attempt, a backup prefers another confirmed, streaming replica, unless it has a partial copy to continue.

**Cost.** One more read of the `MANIFEST` for each checkpoint that is served. The damage still shows only at a checkpoint or a restart.

**Rejected by reasoning.** The same check in every `createCheckpoint`: the repair of a divergent node first preserves its tables in a checkpoint, and would then never start.

**Tests.** `SnapshotTransferTest.marksSourceWithChangedManifestBitAsDamaged` and `marksSourceWithZeroedManifestRecordAsDamaged` failed without the fix.
`servesManifestWithRecordsOfSeveralBlocks` covers an intact file. On five processes, backups succeeded and the nodes were repaired after damage on one replica, on the primary,
and on all four replicas. With damage on all five, the nodes kept serving under an alert and backups failed.
