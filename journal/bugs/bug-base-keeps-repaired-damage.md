# The archive restored the damage of a node that had been repaired

**Found by** a model that tested the archive: `recovery/base-keeps-repaired-damage`.

**Symptom.** A restore gave 6 of 11 rows with exit code 0, after the check had found and repaired the replica that wrote the base backup.

**Cause.** Nothing connected a finding to the base backups of its node.

**Fix.** The primary reads the replicated quarantine events, and writes an object `damaged/INDEX` for each earlier base of a node that differed. Such a base is not
restored, not kept in place of an intact one, and a new one follows at once. The marker is in the archive, so it survives the group, and events of 0.3.0 count too.
A quarantine for a corrupt file marks nothing, because a base's checksums are verified.

All earlier bases of the node are marked. The last pass that covered it gives no bound, because a pass also covers a node that it quarantines.
One node writes most bases, so this can refuse the whole retention; `--allow-unconfirmed` therefore uses them.

**Tests.** `DamagedBaseIT` failed without the fix. `RestorePlannerTest` and `ArchiveTest` cover the choice and the pruning.

**Limit.** Between the finding and the marker, about 4 s while the archive is reachable, a restore still uses the base.
