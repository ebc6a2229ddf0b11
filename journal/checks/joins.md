# Joins on real groups

A check of [joins and subqueries](../joins.md) by a model that did not write them. The scripts were temporary.

## Histories

Five nodes; text and prepared statements; the router's two addresses, the primary and replicas; both isolation levels. Writers kept a parent's total
equal to its children's sum, and numbered its versions in a third table, with locking joins, `SET`, and `UPDATE`, `DELETE` and `INSERT ... SELECT` with subqueries.

| Run | Commits | Read rounds | Primary kills | Rewrites of the two tables | Renames | Truncations | Violations |
|---|---|---|---|---|---|---|---|
| After the fix of `SET` | 23,578 | 38,020 | 8 | 104, 101 | 344 | 307 | 0 |
| After the planner changes | 9,796 | 18,436 | 4 | 55, 56 | 183 | 159 | 0 |

Checked: the sums in joins, subqueries, unions and derived tables; one layout for two references, which never goes back; renamed pairs; no lost, failed or
missing version; read-your-writes at the write address; `group check`. No query or write waited over 0.4 s. The parent had 2,012 rows and the child about 8,000.

## Admission and limits

A second table in 17 positions, as text and prepared: 1290 without a majority, 1100 outside `LOCK TABLES`, and 1142 or 1290 for every write or locking clause
of a reader or on a replica. Every lock in the internal database is 1044, which now includes those of `SET` and `DO`; that part was run through the router only.
Three cross joins left point reads at a p99 of 4.3 ms (3.1 without; loaded machine), and `KILL QUERY` ended them in 7 ms. The limits gave 1038, 1116 and 1436 in about a second or less.

## Changed tests

`JoinDifferentialIT` without its restrictions differed on 5 of 17,840 statements in 80 seeds. SQLite gave Quorate's row count for each.

| Restriction | Finding | Verdict |
|---|---|---|
| No semijoins | Two differences had `IN` in the `ON` clause of an outer join. MySQL's answer changes with its plan, and is SQLite's without semijoins. | Kept |
| No secondary indexes in MySQL | Quorate keeps its indexes, and every statement is compared. | Kept |
| No limited derived table in a subquery | Three differences. The cause is MySQL's `index_subquery` on an automatic key, and not `LIMIT` or NULL: a sixth, in an `UPDATE`, had neither `LIMIT` in the derived table nor a NULL operand. | Too wide, and incomplete. Removed; MySQL gets `- -column` in `IN` and then agrees. |
| Only midnights | Not reproduced, by hand or in those seeds. | Removed |

A wrong guess for the sixth was the reference's primary key. The four recorded replies in `queries.sql` and `insert-select.sql` are MySQL 8.4's.

## Found and open

A `FLOAT` column or `COALESCE` of one that `INSERT ... SELECT` stores in a `VARCHAR` has 6 digits, and 17 in MySQL ([bug](../bugs/bug-float-stored-as-text.md)).
