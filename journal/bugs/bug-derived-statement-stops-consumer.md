# Derived statements and packed updates stopped a consumer

Models that tested the connectors and read earlier reports found these. Each fix applies from group version 5 on, except that of the `NullPointerException`.

| Script | Cause | Fix |
|---|---|---|
| `connectors/renamed-key-and-index-stop-replica`, `reports/renamed-key-column-stops-replica` | MySQL renames a foreign key's column only in place, and while it keeps the index. | `CutOverSplit` renames the columns in an earlier statement. |
| `reports/debezium-stops-at-reused-column-name` | A moved column released its name too late, and names were compared with their case. | The same split, and a comparison without case |
| `reports/debezium-stops-at-moved-last-column` | All other columns moved behind the last one. | Columns move only forward. |
| `connectors/way-back-stops-at-implicit-index` | The former source silently dropped an index that it had generated, which `SHOW CREATE TABLE` does not show. | The statement drops and adds each index that a new one could replace. Guessing from the index's name at the import was rejected, because the group would then drop explicit indexes. |
| `connectors/rename-with-foreign-key-stops-replica` | A child that ends with its old name was missing from the lookup of the steps. A renamed child's widened key was not dropped. | Both are included. |
| `reports/keyless-unique-updates-stop-replica` | Without a key, MySQL applies an event's rows in the order of its scan. | Each update of such a table with a unique index is its own event. |

**Cost.** About 35 more bytes for each such update, and a scan for each on the replica.

## Generated sequences

`SchemaChangeSequence` then ran seeded DDL under a replica, Debezium itself and a former source. Nine of its first 12 seeds failed.

| Cause | Fix |
|---|---|
| Debezium loses a column when two exchange their names. No order of the clauses helps. | A first statement gives a temporary name to each column whose name another takes. It replaces the split for moved columns above. |
| MySQL copies a table for a `CHANGE COLUMN` with an expression default, and then refuses to rename a foreign key's column. | `RENAME COLUMN` |
| A new `CHECK` or foreign key did not count as another change beside such a rename. | It does. |
| MySQL copies a table at every change while an enforced `CHECK` reads a temporal, `ENUM` or `SET` column, so it cannot rename a key's column at all. | The renaming statement drops the constraint, and the last one adds it. |
| In place, a new self-reference does not find a new unique index. | `ALGORITHM=COPY` |
| MySQL does not rename the operand of a generated column, so the earlier statement could not. | A dropped generated column goes first. |

## A regression of the temporary names

A model that tested these fixes found `case-rename-of-parent-key-stops-replica`. The temporary name makes a change of case a real rename, which MySQL refuses for a referenced column beside a copy. The split took a table for a parent only if a child's definition changed, and that ignores case. It now asks the catalog for children. A probe of related forms showed that a renamed operand of a generated column also cancelled the renaming statement. That statement now renames every column that it can, and leaves the others to the last one.

**Tests.** `DerivedStatementIT`, `AlterQueryTest`, `GeneratedSchemaChangeIT` and `GeneratedWayBackIT`. The two Debezium scripts use a model of its parser.
