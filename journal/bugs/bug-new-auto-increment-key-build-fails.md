# A migration to a new AUTO_INCREMENT primary key failed when a key was lowered

A model that tested migrations moved a row from the scanned range to the unscanned one during the build. Both attempts failed
their verification, and the migration rolled back with error 1030.

The row kept its number. Capture recorded a tombstone for it and skipped the insertion, and that tombstone overrode the entry
that the scan found later.

The key owners of [the related fix](bug-new-auto-increment-key-loses-rows.md) restore the entry.
`ShadowBuilderPropertyTest.matchesModelWhenRowNumbersBecomeThePrimaryKey` moves keys in every phase, and failed without that fix.
