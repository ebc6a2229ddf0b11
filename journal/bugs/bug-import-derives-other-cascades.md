# An import derived other cascades than InnoDB

A model that tested the connectors found two cases in which `--trust-binlog` completed with other rows than the source had.

| Script | Cause |
|---|---|
| `connectors/import-orders-cascades-differently` | Two keys shared a column, and the import ran them in the order of the tables. InnoDB goes by the parent's indexes, then by the bytes of the names, and visits the children in index order. |
| `connectors/import-cascades-char-keys-differently` | InnoDB pads `CHAR(n)` to n bytes, and compares and copies those bytes. Under `NO PAD`, a `VARCHAR` parent therefore misses a short child, and a `CHAR` parent gives its `VARCHAR` child the spaces. |

**Fix.** `Cascade` and `CharPadding` repeat both rules. Rows are sorted only where two keys can interfere.

Not everything can be derived. InnoDB keeps secondary indexes in the order of their creation until it reloads the table, which `SHOW CREATE TABLE` does not show. A table without a key has hidden
row ids, and a search among padded values uses another order than its index. `UncertainCascades` recognizes a logged change whose result can depend on those, and the completion then compares
the tables that it can reach, also under `--trust-binlog`. Refusing every such schema was rejected: `CHAR(36)` to `VARCHAR(36)` is common, and its values have no padding.
`ROW_FORMAT=REDUNDANT` pads every value, so `start` refuses it with such a key.

**Cost.** More downtime under `--trust-binlog` after an uncertain cascade, until the next `verify`. A difference fails the import instead of being repaired.

**Check.** 84 generated schemas with random writes against MySQL 8.4.2: 83 had equal rows. The other had a child with a third amount of padding, inserted under `foreign_key_checks=0`, and its import failed.

**Test.** `DerivedCascadeIT`.
