# The values of a dropped key column stay on disk

Open. A model that reviewed the history noted this cost of [hidden keys](hidden-primary-key.md): when a change leaves a table without a key, each
existing row keeps the bytes of its former key as its id. No statement shows them, but the files, snapshots and backups have them.

No fix was tried. Every node must derive the same id from the row alone, in the old order. A hash loses the order, can collide, and does not hide values
that can be guessed. A fix must [number the rows](row-numbering.md) through the log, with a counter of its own.

To remove the values, copy the rows to a new table with `INSERT ... SELECT` and drop the old one.
`ConversionVersionTest.storesNoValueOfADroppedKeyColumn` is the expected failure.
