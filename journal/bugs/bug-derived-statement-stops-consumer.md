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

**Limit.** The columns are not renamed first if the same statement drops a column that has a new name, or an expression that reads a renamed column.

**Tests.** `DerivedStatementIT` and `AlterQueryTest`. The two Debezium scripts use a model of its parser.
