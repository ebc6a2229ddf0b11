# Small differences from MySQL

Two models found them: one compared the SQL engine with MySQL, and one tested clients. Each expected value is from MySQL 8.4.

| Difference | Cause and fix | Test |
|---|---|---|
| `t >= '10:00:00.4'` missed a `TIME` of 10:00:00 | `Comparison` now rounds a constant of another type to the column's scale | `constant-comparisons.sql` |
| `LIKE` matched a space with an ignorable character | Single characters were compared with padding | The same |
| `LIKE` under `utf8mb4_unicode_ci` found all emoji equal | They share one weight, but MySQL's `LIKE` compares their code points. A model that tested these fixes found it. | The same |
| `'... 10:30:00 +0000 UTC'` was error 1525 | Any text after the seconds and a space or letter is now a warning | The same |
| `EST`, `MST`, `HST`, `ROC`, `GMT+0` were unknown zones | Java omits these links | `time-zones.sql` |
| A read of a table created after the snapshot was 1213 | It is 1412, which fails only the statement; an insert succeeds | `StatementEffectTest` |
| An upsert or `REPLACE` changed a duplicate row in such a table | `Insertion` gives 1412 too. A later test of the clients found it. | `TransactionTest` |
| `FOUND_ROWS()` omitted the offset | The outermost `Limit` records the skipped rows | `found-rows.sql` |
| `LAST_INSERT_ID(NULL)` kept the earlier value | It now stores 0 | `evaluation-order.sql` |
| `SELECT (SELECT MAX(id)) FROM t` returned every row | MySQL aggregates in the outer query. This is now error 1235; subqueries were offered only on system tables and constants. | The same |
| Insert ids after `LAST_INSERT_ID(0)`, skipped rows and `INSERT ... SELECT` | `Insertion` follows MySQL's rules | `StatementEffectTest` |
| A name of both source and target in `ON DUPLICATE KEY UPDATE` meant the target | It is error 1052 | `ambiguous-names.sql` |
| `SELECT 1, 1 UNION SELECT 2, 3` was error 1052 | `*` expanded by label. Random upserts for the id fixes found this. | The same |
| A user variable lost the collation of its column | `SessionState` keeps it, in a final section that earlier releases ignore | `variable-collations.sql`, `StatementEffectTest` |
| `COM_RESET_CONNECTION` restored the handshake's character set | It restores the server's | `ParameterTest` |
| Some invalid DDL committed the transaction where MySQL's parser rejects it first | Those checks precede the commit | `implicit-commits.sql` |

The first four change what a stored expression computes, so a migration that was planned below group version 3 keeps the old
results. A method added to `StoredExpressionTest` compares the two versions.

`StatementDifferentialIT` gained a comparison of generated ids. A longer run that mixed explicit and generated ids in one statement
differed in 6 of 400 seeds, in the ids that were skipped after a duplicate row. The commit before errors in names and comments was
[fixed later](bug-invalid-ddl-name-keeps-transaction.md).

The tests in the table failed without the fixes.
