# Foreign keys

**Problem.** Every framework's order schema stopped at its first foreign key, and so did imports. Unless a figure is given, the options were compared by analysis.

## Where a key is stored

| Option | Result |
|---|---|
| The parent's table id and column ids, as first planned | A rename is free. But dumps create children before their parents, `TRUNCATE` changes the id, and the binary log must print the parent's name of that time from one definition. |
| Names, changed without a new layout version | The history keeps one definition for each version, so old events would change their size. |
| **Names, and the catalog rewrites the children** | Chosen. `CatalogEditor` follows a rename, and checks every affected key at apply. The children's commits are held, and a child's migration delays or refuses the change, because its plan has the old names. |

The check at apply is what stops a rewrite that drops an index which a newer child needs. It first compared only names and types, which [left orphans](checks/foreign-keys.md#found-and-fixed).

## Enforcement

The primary checks and cascades, and logs the result as row changes. A child takes a shared lock on its parent. A parent's change reads the child's index with a
locking cursor, which sees rows that are logged but not applied. `ForeignKeyPlan` follows the cascades at planning, so all tables pass `StatementAdmission` before any effect.

- Parents are locked **before** the child is written. In the other order, a deleter of the parent waits for the new row while its writer waits for the parent.
- `CREATE TABLE` of a child aborts nobody. A statement that has waited meanwhile could miss the key, so it plans again if its table has a newer child.
- InnoDB changes one index after another, and that shows: a row that references itself cannot be deleted under `RESTRICT`, and the order of 1062 and 1452 depends on the indexes.
  We write the row at once, and keep the rows on the cascade's path to emulate which entries InnoDB would see.

Wrong guesses, found against MySQL: a row that `DELETE IGNORE` keeps does count against `LIMIT`; and a self-reference cannot use one index for both sides, which stopped a replica.
One difference is kept: InnoDB left the `CHAR` child of a deleted `VARCHAR` parent under a `NO PAD` collation.

## Adding a key

| Option | Result |
|---|---|
| Enforce, scan, then mark it valid, as first planned | The parent's check needs the child's index, so that must cut over first. A rollback would leave the index and any added column, and could not undo cascades. Writes would fail under a postponed cut-over. |
| A hook in each commit that collects suspects | It costs every write, and a failover loses the suspects. |
| **Scan the target layout, and follow the log** | Chosen. Nothing is visible before the cut-over, as for any row that does not fit. |

The primary scans the child's index in its finished shadow table, which has the converted values in key order. Each batch opens a new view, after checking the keys that the log's entries have referenced or
removed. An orphan keeps the position where it is, so waiting for a repair needs no memory. The checkpoint is that position and a log index. The cut-over holds the parents too, and checks the last entries.
A control at first deleted the checkpoint, as it does that of a numbering, so a pause and a failover restarted the scan. The scan at first took half of one processor beside the builds' budget; it now charges its time to the pacer.

## Widening

All integer types have the same key bytes, so a wider child needs no conversion, and no cut-over of two tables at once. The children go first, so that every cascaded value fits.
A MySQL replica refuses the intermediate state even without checks. The catalog therefore marks such a key, and the binary log drops it and adds it again.

## Imports

The source logs no cascaded row, and the import has only part of each table while it copies.

| Hazard | Remedy |
|---|---|
| A cascade passes through a row that is not copied yet | Such a relay is copied first, and its child ignores the log until then. |
| A chunk was read before a cascade and is inserted after it | Its rows with a cascaded key are left out, and the chunk is read again. |
| A cycle has no such order; a table without a key is copied first | One snapshot for these tables and their relays. |
| A cascade changes a primary key, and so moves an uncopied row behind the scan | The same snapshot. I had missed this one; the import's verification found it in `CascadeImportIT`. |

Repairing after the copy was rejected: cascades on outdated rows would delete the wrong ones.

## Tests

`bench faults --foreign-keys` is off by default, because its migrations would shift the cut-overs at which the faults are aimed. `ForeignKeyFaultIT` runs it.

These tests changed with the behavior: `AlterTableTest` and `DumpCheckerTest` no longer expect error 1235 for a foreign key, `DefinitionCodecTest` refuses format 5 instead of 4, and the refused key in
`ImportFailureIT` now references another database.

## Rules and constants at commit 76fbdddb

This is a migration, also as a plain `ALTER TABLE`, and can have any other clauses. Once its build is ready, the primary looks up the
parent of every row, and then follows the writes to both tables until the cut-over. `pause`, `throttle` and the pacing of builds apply, and a new primary continues where the last one was.

Parents and children can be rewritten and reverted. Any other change of a key column must keep its values and collation.
If it is generated, another type of an operand validates a child again, and gets error 1833 in a parent.
Rename a key column in a statement that converts no other column (error 1846).
Renaming or widening a referenced column or table changes the children's definitions too. Its cut-over waits for their migrations, and `RENAME TABLE` gets error 3572.
A migration rolls back if a key that was created meanwhile needs what it drops or converts.
