# A migration to a new AUTO_INCREMENT primary key lost rows

A model that tested migrations ran `UPDATE stops SET position = position + 1 ORDER BY position DESC` while
`DROP PRIMARY KEY, ADD id ... AUTO_INCREMENT PRIMARY KEY` was ready. The migration completed, and 1 of 100 rows was left on every node.

Row numbers are distinct, so the build had no key owners. But a number moves with its row, and a transaction logs one net
change for each old key. One change therefore put a shadow row, and a later one deleted it.

Such a key is now classified as `MAY_COLLIDE`, so the key owners restore a vacated key. Ordering deletions first was rejected:
it leaves [the move across the scan](bug-new-auto-increment-key-build-fails.md). The cost is one more sorted part.

Earlier releases still lose the rows, so the statement gets error 1235 below group version 3. If an earlier release has
started it, an upgraded node discards its stored build, and an upgraded primary does not cut over. At version 3 the new `Requeue`
entry starts the migration again with a new plan, and apply rejects a cut-over of the old one. A primary of an earlier release can
still cut over; then only the upgraded nodes have all rows.

Without the fix, `RowNumberKeyTest.keepsEveryRow` and the new row number cases of `ShadowBuilderPropertyTest` failed.
`RandomWriter` and `ModelTable` gained hidden columns and transactions that shift, swap and replace keys.
`MigrationSequencePropertyTest` uses those instead of redrawing hidden keys, and `RandomAlterations` drops and adds primary keys.
`StoredMigrationsTest` and `MigrationControllerTest` test the upgrade. `SimulatedMigrationDriver` passes the group version.
