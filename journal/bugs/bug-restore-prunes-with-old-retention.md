# A restored group deleted history that was still needed

**Found by** a model that tested the archive (`recovery/restore-prunes-with-old-retention`), and one that tested the operator's tools (`restore-test-prunes-live-archive`).

**Symptom.** A group that was restored to before its retention was raised deleted the history that it came from. So did the copy of a restore test, while production ran.

**Cause.** Each group pruned every ancestor by its own retention, and took it for ended.

**Fix.** Each timeline records its start and retention in an object's name. An ancestor is pruned only if it has such a record and no entry from after the successor's start,
and by the longest retention at the location. Restoring the newest settings was rejected: it does nothing for a copy in another cluster.
`Pruner` also reads the manifests that it keeps before it deletes any earlier base.

**Cost.** A timeline that only 0.3.0 has written is never pruned by a successor.

**Tests.** `ArchiveTest.prunesOnlyAnEndedAncestorWhoseOwnRetentionHasPassed` and `keepsAnIntactBaseInPlaceOfALaterDamagedOrUnreadableOne`.
