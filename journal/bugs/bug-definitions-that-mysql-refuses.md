# Definitions that MySQL refuses stopped a replica

Models that tested the connectors and read earlier reports found these.

| Script | Cause | Fix |
|---|---|---|
| `definitions-that-mysql-refuses` | InnoDB reserves names such as `DB_ROW_ID`, and a file name has 255 bytes. | `InnodbNames` gives MySQL's errors 1166, 1280 and 1030. A database name that is too long gets 1030, where MySQL has 13. |
| `reports/generated-before-default-stops-replica` | MySQL treats a column with an expression default like a generated one in the order of operands. | Error 3107 |
| `reports/wider-enum-key-stops-replica` | MySQL refuses a foreign key between `ENUM` or `SET` columns of different sizes. The manual allows it. | From group version 5 on, the key counts as widened, so the log omits it until the sizes agree. |
| `way-back-stops-at-row-format` | Under `ROW_FORMAT=COMPACT`, an index column has at most 767 bytes. The group does not know a consumer's format. | From group version 5 on, the statement with a table's first longer one sets `ROW_FORMAT=DYNAMIC`. |

The first two check only what a statement adds, so a table of an earlier release can still be changed.

**Cost.** A replica rebuilds the table for that index, and a compressed table there loses its compression.

**Tests.** `RefusedDefinitionTest`, and `omitsForeignKeyWhileLabelsHaveDifferentSizes` and `indexesLongColumnInAnyRowFormat` in `DerivedStatementIT`.
