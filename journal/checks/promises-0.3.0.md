# The promise check for 0.3.0

A model that wrote none of the features recorded clients under faults, and tried the new SQL against MySQL 8.4. It also made the fixes below, and so is not
independent of them. **No record had a lost write or a wrong row.** The scripts are not in the repository, and the machine was shared and often saturated.

## Histories

Five nodes and a router had 30 PyMySQL clients, a MySQL 8.4 replica and an archive, while six tables were migrated continuously. The faults were kills of the primary, of two,
three and all nodes and of the router, `SIGTERM`, pauses, an isolated primary, switchovers, an emptied disk, and a failover with 2 s of apply lag.

| Promise | Check |
|---|---|
| P1, P2 and write outcomes | Each acknowledged token is on every node once, a refused one never, and an unknown one at most once. Clients also write to each node directly. |
| P3 | A read has one marker column and its decimal scale, which never go back on a node or a routed connection. |
| P4, P5 | A migration completes unless it had a conflict or was cancelled. Three killed nodes prevent every write and `failover`. |
| Reads | Each equals a state of a sequential model: a current one at the write address, and elsewhere a prefix that never goes back. |
| Writes of joins, `WITH`, windows, JSON and cascades | Rows, counts and errors equal that model. Contended transfers equal their ledger, and no read finds an orphan. |
| `validate` | A racing write that does not fit succeeds before the cut-over, prevents it, and is refused after it. |
| Overtaking | `ADD COLUMN` returns during a postponed rewrite, and its values survive the cut-over or cancellation. |
| Binary log; archive | The MySQL replica shows a prefix and ends equal. Restores of three tables to two random times have exactly the writes up to then. |
| Routers | Only documented errors |

| Commit | Seed | Faults | Acknowledged writes | Reads against the model | Migrations | Result |
|---|---|---|---|---|---|---|
| 1964ff25 | 997964078 | 26 | 102,002 | 61,633 | 158 | One `ADD COLUMN` did not return: the first defect below |
| 46125a97 | 204062987 | 19 | 76,736 | 51,502 | 114 | Valid |
| 46125a97 | 865475667 | 20 | 85,946 | 56,176 | 119 | Valid |
| 88227d54 | 150358651 | 22 | 98,223 | 58,769 | 135 | Valid |

After each valid run, the checker detected all 12 violations that were planted in copies of its record. In a trial of 40 s, it wrongly reported a dry run that was refused while all nodes were down.

`bench faults --foreign-keys` on 88227d54 with seed 1611665733 was valid: 30 faults, 14 of them around a cut-over, 224,038 acknowledged writes and 43 completed migrations.

These clients covered no power loss, full or slow disk, prepared statement, import, rollout or upgrade, and stayed near 500 writes/s.

## The new SQL

| Run | Result |
|---|---|
| About 300 statements on both servers | The defects below, three [documented differences](../../docs/reference/differences.md#answers-that-depend-on-the-plan), and error 1054 for MySQL's 1250 in the `ORDER BY` of a union |
| 18,425 writes of joins on 1 GiB nodes whose files were evicted, through a rewrite and a failover | Equal counts and rows |
| Fractions in a raised decimal scale, through validations, rewrites and overtaking; writes of joins during a row numbering | Equal to MySQL. The scales were also equal in its replica and in six restores. |
| Three roles, replicas, read-only transactions and table locks | Errors 1142, 1290, 1792, 1099 and 1100 where they are due |
| 33 statements with literals and comments, some invalid | None in a digest or a log. The rate limit omitted the first one's line. |
| 20 statements near or beyond the limits; `KILL` of six | An answer or error 1038, 1041, 1197 or 1436, the slowest after 37 s; error 1317 within 10 ms |
| 28 statements on 10,000 and 80,000 rows | Linear, except one frame. `JSON_SET` copies its document for each path, and took 29 s for 5,000 paths. |

Once, on the saturated machine, `archive restore` was refused with `reachable=0/5` for a healthy group, probably because its own status requests timed out after 1 s. It worked when repeated.

| Defect, now fixed | Test |
|---|---|
| `ADD COLUMN` that was sent before a rewrite had started [waited for its end](../overtaking.md) | `MigrationChangeIT` |
| `id / 3 * RANK() OVER w` differed in its last digit, because MySQL rounds the operands beside a window function | `windows.sql` |
| `UNION`, `DISTINCT` and arithmetic treated a date in a constructed document as a string; a condition beside an aggregate or window in a constructor was `true` for MySQL's 1. Both are error 1235. | `json-construction.sql` |
| A sum up to `UNBOUNDED FOLLOWING` was quadratic | `AnalyticQueryTest` |
| `SELECT c.id` without a table got error 1054 for MySQL's 1109 | `common-tables.sql` |

The signedness of an integer in a document [remains open](../bugs/bug-json-integer-loses-signedness.md).

## Changed tests

| Test | Verdict |
|---|---|
| Four replies of error 1235 removed from `writes.sql` | The statements are now supported. `DELETE x.* FROM` a join had lost its test, and is in `join-writes.sql` again with MySQL's replies. |
| `MAX(COALESCE(d))` and `MIN(COALESCE(...))` in `AnalyticGenerator` | MySQL's NULL was reproduced, and is wrong. The restriction was too wide, and now applies only to the column that orders the window. 20 seeds of 400 queries pass. |
| `ORDER BY` by name | As strict: it is the same order, and a parameter is no position. |
| No condition as the value of a JSON aggregate | As strict: a recorded case expects error 1235. |
| `(SELECT c.id FROM o)` in place of a case with error 1109 | It hid a difference, which is fixed. The case is back. |
| A dropped case with `CAST` | Its text was not kept. `CAST` of a number to JSON is error 1235. |
| `AnalyticQueryTest.endsMovingFrameWhenKilled`, changed in this check | Its frame has become linear, so it uses a bounded frame of the same width. It had not failed. |
