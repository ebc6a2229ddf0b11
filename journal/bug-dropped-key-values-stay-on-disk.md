# The values of a dropped key column stay on disk

Partly open. A model that reviewed the history noted this cost of [hidden keys](hidden-primary-key.md): when a change leaves a table without a key, each
existing row keeps the bytes of its former key as its id. No statement shows them, but the files, snapshots and backups have them.

**Fixed.** From group version 3, a statement that drops a column of that key [numbers the rows](row-numbering.md) first, and a number replaces the former key. It keeps the zero byte in front,
so the ids of inserted rows still follow it and `RowIdGenerator` is unchanged. Such a statement takes several times as long, and a row that is written meanwhile can change its position in an unordered scan.

**Open.** The former key stays in two cases:

- The table has an `AUTO_INCREMENT` column before or after the change. The numbering resets and uses the table's only replicated counter.
- The key is dropped first and its column later. Numbering at every `DROP PRIMARY KEY` would reorder rows whose order clients can still see. A hash loses the order, can collide, and does not hide values that can be guessed.

To remove such values, copy the rows to a new table with `INSERT ... SELECT` and drop the old one.

**Tests.** `DroppedKeyValuesTest.storesNoValueOfADroppedKeyColumn` was the expected failure, and moved from `ConversionVersionTest` because it needs the planner. Its
`...BesideAnAutoIncrementColumn` is the expected failure now. `HiddenKeyIT.dropsKeyColumnUnderWritesAndAcrossAFailover` runs the change on real processes.
