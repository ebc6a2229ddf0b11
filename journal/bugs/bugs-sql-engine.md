# Bugs in the SQL engine

| Bug | Found by |
|---|---|
| Druid's MySQL parser needs commons-lang3, which Maven did not pull in, so some queries failed with `NoClassDefFoundError` | `RecordedStatementTest` |
| Unary plus, an alias named `end`, a table named `position` and `CAST(... CHARSET ...)` were syntax errors | Recorded replies of MySQL |
| `LIMIT 1 ORDER BY id` was accepted and sorted first | Recorded replies of MySQL |
| `DELETE t WHERE ...` without `FROM` deleted rows | Token mutations compared with MySQL |
| `SELECT FROM t`, `SELECT ()` and adjacent literals gave an internal error | Token mutations |
| In `INSERT ... SET id = id`, a NOT NULL column without a default read as NULL instead of 0 | Token mutations compared with MySQL |
| A write to a missing table got error 1146 without a majority's confirmation, so a deposed primary could give a stale answer | Review while writing `PendingImageTest` |
| Committing a large transaction, and retiring its locks, ran on an event loop | Review |
| A packet of short literals, or the entry of an oversized transaction, could exhaust the heap before its limit was checked | Review against the heap sizes |
| After a commit was refused at the start of a switchover, its image stayed on a contended lock with no commit to wait for. A draining primary still confirms reads, so a statement could return the image, or acknowledge an `UPDATE` to the same value as a no-op | Independent review; `PendingImageTest.neverShowsImageOfRefusedCommit` |
| `LOCK TABLES ... READ` blocked no writer, and a session could use tables that it had not locked | Independent comparison with MySQL |
| `IF` and `CASE` lacked trailing zeros under `DISTINCT`, `GROUP BY` and `GROUP_CONCAT` | Independent comparison with MySQL |
| `mysqldump` 8.4 failed, because it calls `JSON_EXTRACT` on `COLUMN_STATISTICS` | `MysqldumpIT` with the 8.4 client |
| `UPDATE`, `DELETE` and locking reads matched no row if `IN` lists on a composite primary key had over 100,000 combinations: key prefixes were looked up as whole keys | Review; now `AccessPathTest` |
| `SELECT s, MAX(d) ... WHERE s = 'x'` returned NULL for `s` if every `d` was NULL | The same |
| Grouping in index order counted the memory of finished groups, and failed with error 1038 | Review; now `SessionTest` |
| Savepoints, aliases, warning messages and one system variable had no size limit | The same |
| A deposed primary granted a waiting `GET_LOCK` when it closed the holder's session, although the router kept the lock for that holder. A grant now needs a majority's confirmation. | The promise check, during a partition; now `SessionTest` |

## Safe updates on random predicates

`SafeUpdatesRun` requires that Quorate refuses whatever MySQL refuses. It found that MySQL derives no ranges from a list of rows whose first
column is in no index, or from `NOT IN` and `NOT BETWEEN` with a value that the column cannot have; row inequalities were already known.
Those are now refused. Quorate also refused 3.5% of 20,000 predicates that MySQL accepts; the test bounds that share. The generator omits
two forms that still differ: `BETWEEN 1.5 AND 1.5`, which matches no row and which only MySQL refuses, and a fraction in a list of rows, which
MySQL rounds.
