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

A model that tested this fix found three faults in it:

| Script | Fault | Fix and test |
|---|---|---|
| `extra-rows-discards-right-base` | A regression: the one intact node's bases were marked while its `extra_rows` awaited the operator, and the damaged majority wrote the next. | `Divergences` omits such a node, and one that an operator has chosen, which now records an event. `DivergencesTest` |
| `base-in-flight-escapes-marker` | A base that was uploading during the repair stayed unmarked. | The writer checks the findings before its manifest, and the primary marks again before each listing. Only the script shows it. |
| `s3-read-error-marks-intact-base` | A transient read error marked an intact base. | The round fails and is repeated. `ArchiveTest.tellsADamagedManifestFromAnUnreachableOne` |

Nothing is marked for `no_majority` before a repair, or for a node that is erased before its event is replicated.
