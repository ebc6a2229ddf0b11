# Apply kept the last rows of every table

A check of the fix for [large rows](bug-rewrite-of-large-rows-exhausts-heap.md) updated one row of 15 MB in each of 24 migrating
tables with `node_memory: 1GiB`. Two nodes exited with `OutOfMemoryError`.

The builds no longer kept those rows, but the two key encoders that apply has for each table still referred to the last images,
with or without a migration. `TableWriter` now releases an image of more than 1 KiB.

`MigrationMemoryIT.capturesLargeRowsOfManyTables` shows it.
