# The values of a dropped key column stay on disk

A model that reviewed the history noted this cost of [hidden keys](../hidden-primary-key.md): when a change leaves a table without a key, each
existing row keeps the bytes of its former key as its id. No statement shows them, but the files, snapshots and backups have them.

**Fixed.** From group version 3, a statement that drops a column of that key [numbers the rows](../row-numbering.md) first, and a number replaces the former key. It keeps the zero byte in front,
so the ids of inserted rows still follow it and `RowIdGenerator` is unchanged. Such a statement takes several times as long, and a row that is written meanwhile can change its position in an unordered scan.

The first fix took its numbers from the table's counter, and so excluded tables with an `AUTO_INCREMENT` column. A number is now the primary's epoch and a sequence in its memory.
An epoch has one primary, and epochs grow through recoveries and restores, so the numbers are distinct without a durable counter. The build relies on that and checks for no duplicates.

The first fix also missed a column that is dropped after its key. The hidden column now records the column ids of the former key. The first rewrite after one of them is dropped replaces the former keys,
as it removes the values of any dropped column. It keeps the ids of inserted rows. Numbering at every `DROP PRIMARY KEY` would reorder rows whose order clients can still see. A hash loses the order,
can collide, and does not hide values that can be guessed.

Two cases were fixed last:

- The same statement adds an `AUTO_INCREMENT` column that is not the new key. That column takes the id of the row number column, so the hidden column now records that id
  as its former key, and the conversion copies the number into the row id.
- The key was dropped before group version 3, so nothing records its columns. A rewrite now numbers the rows if the table has lost any column and its first row id starts
  with the zero byte. It records the number column, so this happens once. A table that lost only another column, or an imported one, also gets that one slower rewrite.

**Tests.** `DroppedKeyValuesTest` inspects the converted rows. `ShadowBuilderPropertyTest` compares the replacement and its revert
with a model under key moves and crashes; both also passed on 30 further seeds. `HiddenKeyIT` runs the changes on real processes across a failover.
