# The weaker promises on SQL and the router

A model checked each of those that [the reviews](test-change-review-0.2.0.md) list, and each difference from MySQL that the manual gained after 6b45cd6.

## Kept

| Promise | How |
|---|---|
| 1,023 routers | [Restored](../bugs/bug-routers-share-connection-ids.md) |
| A duplicate row leaves MySQL's gap | [Fixed](../bugs/bug-duplicate-row-leaves-other-gap.md), except where MySQL uses an id that it has not reserved |
| `information_schema.CHECK_CONSTRAINTS` | Only the manual's list lacked it. A query gave MySQL's row. |
| One list of differences | The list in sql.md links to the others |
| The time at which a select list is evaluated; the repeated hour of daylight saving | The entries describe MySQL's own answers, which [depend](../bugs/bug-select-list-evaluated-before-sort-and-limit.md) on [its plan](../bugs/bug-timestamp-range-in-daylight-saving-gap.md) |
| 1412 in a newer table; Connector/J's cached `SELECT *` | MySQL does [the](../bugs/bug-small-differences.md) [same](../bugs/bug-cached-select-star-throws.md) |
| 1235 for invalid UTF-8 in a text function | The promise is MySQL's answer or 1235. It replaced [a wrong value](../bugs/bug-text-function-replaces-invalid-bytes.md). |

## Cannot be kept beside another promise

| Promise | Why not |
|---|---|
| A router resolves every unknown outcome | Without a majority, an entry on the unreachable nodes looks like one that was lost, so any answer within the hold limit can be false. Results of all sessions would need unbounded state, because a dead router looks like a slow one. A stopped request whose implicit commit succeeded had an effect, and did not succeed. |
| A small request runs until three nodes are down | A request that kills its second node sends the same messages as one that is computing there when it dies. Running either again lets the first kind [take the majority](../bugs/bug-router-repeats-node-killing-request.md) from all clients. |
| One 1213 after a failover | A client that ignores the error of `SELECT DATABASE()` sends the same statements as one that retries without `ROLLBACK`. Accepting them [commits half a transaction](../bugs/bug-mariadb-client-commits-half-a-transaction.md). |
| No 1213 after a rename, and no 1412 after `SHOW CREATE TABLE` | Continuing gives [another table's rows](../bugs/bug-rename-changes-table-inside-transaction.md) or [a wrong dump](../bugs/bug-dump-mixes-layouts.md). MySQL delays the DDL; here that would make it wait for the readers of every replica, also an unreachable one. |
| No 1213 for a transaction that blocks a numbering | Either the transaction or [the migration](../bugs/bug-locked-row-stalls-numbering.md) must yield, and the cut-over would abort the transaction too. |
| No 1205 or 1213 in an unfinished import | A source transaction can exceed a log entry, so a reader must wait, fail or [see a part of it](../bugs/bug-import-shows-part-of-transaction.md). |
| A replica serves reads after any silence | It cannot tell a lost majority from [its own removal](../bugs/bug-replica-serves-old-reads-without-limit.md), after which its rows and passwords are outdated without a limit. |
| No 1041 for pipelined commands; the whole pool for every transaction | The heap is finite. Without the limits, [a router died](../bugs/bug-pipelined-commands-exhaust-heap.md), and [all large transactions failed](../bugs/bug-large-transactions-all-refused.md). |
| A `BigInteger` from 2^63 on as a server-side parameter | The driver sends [the bytes of a negative number](leads-sql-and-import.md). Accepting them stores a true -1 as 2^64 - 1. |

## Not settled here

- An invalid date in a `WHERE` clause that no row evaluates belongs to [another bug](../bugs/bug-control-characters-in-values.md).
- The verdicts of `sql_safe_updates` that [depend on MySQL's optimizer](differential-tolerances.md#sql_safe_updates) were a documented difference before; the entry gained an example.
