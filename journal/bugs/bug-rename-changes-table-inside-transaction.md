# A transaction silently continued on another table after RENAME TABLE

**Found by** a model that compared SQL with MySQL, and by one that checked recorded client histories.

**Symptom.** A `REPEATABLE READ` transaction read `stock` twice across a swap of two tables, got different rows, and committed into the new table.

**Cause.** Statements resolve names in the current catalog, and `Transaction.checkLayout` accepted any table that the snapshot contains.

**Fix.** `SnapshotNames` remembers what each table and column name meant in the snapshot, or at its first use. A name with a new meaning is error
1213, as after `TRUNCATE`. So is a name under which the transaction has written another table, at either isolation level. A table that only
has a new name stays readable. MySQL delays the rename instead; a replica cannot do that. The check runs only for a table that changed after the snapshot.

The first fix missed a transaction without a snapshot: a model that tested it swapped two column names between the two `UPDATE`s of a transfer, and
half of it went to the other column. The layouts that a writer adopts are now checked in the same way (`ColumnNames`). It can still commit.

**Tests.** The four tests of moved names in `ConcurrentDdlTest`, which fail at 6b45cd6.
