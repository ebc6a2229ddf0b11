# Joins and subqueries

## Problem

No framework could run an order schema: joins, subqueries and unions were refused on user tables. The code for system tables copied the right side
into a list and compared all pairs, and plans were closures that `EXPLAIN` could not print.

## Design

| Decision | Alternative, and why not |
|---|---|
| A sealed tree of `PlanNode` records that push rows | Iterators would need new scans; `IndexScan` and `LockingScan` push. |
| A joined row has the columns of all tables in the order of the text, and each step copies it | One mutable row saves the copy, but sorts, groups and result buffers retain rows. Positions in join order would need binding after ordering. |
| Outer rows are in numbered slots | The earlier stack fails when consumers run inside the inner scan, because they then see its entry. |
| One nested loop, whose inner side is a scan or a `HashLookup` | A hash join of its own would not serve correlated subqueries, which now get one for free. |
| The hash table is built for the second outer row | One outer row against a large unindexed table is common, and needs no memory. |
| A greedy order from up to eight first tables, with a small estimator | Calling `AccessPlanner` for each candidate binds every conjunct again, about 40 MB of accounted plan for 60 tables by estimate. |
| Table sizes are checked every 2 s by a guard of the cached plan | Without sizes the large table can become the hash table; without the guard a plan for empty tables stays. |
| Each subquery is planned once, by node identity | Access planning binds a predicate about three times, which is exponential in the nesting depth. |
| A conjunct with a subquery restricts keys, but is evaluated outside the scan | A locking cursor releases the locks taken while a row fails its filter, which would include the subquery's. |
| `IN` supplies keys if its subquery is small. Otherwise it is looked up by index for an eighth as many rows as its table has, and then read whole | A semijoin in the join order needs statistics of values. Always reading it whole makes a point query scan a table. |

Repeated scans exposed three things that a statement had never needed to release: key ranges, the rows of a sort or group in a subquery, and computed
strings within an enclosing projection's scope. At `READ COMMITTED`, the end of an inner scan also removed the outer cursor's range.

## Wrong guesses

- An `UPDATE` whose values read the target through a derived table first computed all rows, then wrote them. MySQL evaluates that table at its first use
  and sees the rows changed until then (`joins.sql`), so the second pass was deleted. It later [returned](bugs/bug-update-reads-own-changes-through-with.md), from that first use on.
- `n = 0 AND id IN (large subquery)` used the subquery for the primary-key suffix of the index on `n`, and so read all of it.
- Subquery results were rounded to their declared scale. MySQL keeps all digits, except in a derived table that it does not merge.
- `GROUP BY id` and `HAVING id` were ambiguous if two tables have `id`. MySQL then takes the select list's or the grouping column.
- A cache miss for each of the six objects of a probe in a `HashMap` of lists seemed to be the largest gap: it had about 45% of the profile's samples. Flat
  arrays and no second comparison of the keys gained only a tenth (below).

## Comparison with MySQL 8.4

sqllogictest's `select1` to `select3`, run on both servers and compared as text: 5,320 of 5,320 queries agree, and none is refused.

A first run of `JoinDifferentialIT` with 60 seeds had 4 differences in 16,426 statements, and a later one had another. MySQL contradicts itself on four, and the fifth did not recur:

| Form | MySQL | The test |
|---|---|---|
| A semijoin in the `ON` clause of an outer join | 32 rows, and 12 with `semijoin=off`. The fifth had this form. | Turns semijoins off |
| `IN` a subquery of a materialized derived table | Matches, or is NULL, although the subquery has no row | Gives MySQL an equivalent expression ([review](checks/joins.md)) |
| A `DATETIME` looked up in an automatic index of dates | Ignores the time in `INSERT ... SELECT`, and not in the same `SELECT` | Generates it; it has not recurred |

Four recorded replies of 1235 in `RecordedStatementTest` (`queries.sql`, `insert-select.sql`) were replaced with MySQL's answers.

## Timings

`JoinBenchmark`, one connection, one warehouse, five nodes against one MySQL server, **on a loaded machine**. Microseconds, the range of three alternating runs:

| Query | Quorate | MySQL |
|---|---|---|
| A point read of one table, for reference | 378-398 | 139-149 |
| New-order: customer and warehouse | 379-415 | 129-147 |
| Stock-level | 1,301-1,451 | 1,034-1,236 |
| Stock-level with `IN` | 1,265-1,363 | 1,089-1,209 |
| Order-status | 409-488 | 277-321 |
| The last 50 rows of a join | 537-572 | 309-335 |
| 10 rows `IN` a table of 100,000 | 421-425 | 224-252 |
| 300,000 lookups by key | 403,000-539,000 | 677,000-1,025,000 |
| Three tables, grouped | 540,000-548,000 | 274,000-374,000 |
| `NOT EXISTS` without an index | 302,000-360,000; with `HashMap` 360,000-432,000 | 323,000-358,000 |
| Hash join of 300,000 and 100,000 rows | 425,000-432,000; with `HashMap` 464,000-481,000 | 113,000-195,000 |

The short queries differ by the 250 µs that the point read does too, probably its confirmation by a majority; new-order's join adds nothing measurable.
The hash join remains the worst gap. Its two scans take 120 ms, and the rest is not explained; the retained rows are objects that each young collection copies.

## Queries of ORMs

32 handwritten queries in the forms of Django and Hibernate, on 50,000 customers, 200,000 orders and 400,000 lines, all gave MySQL's rows.
Milliseconds, the range of three alternating runs **on a loaded machine**; a point read took 5 ms in this cold state:

| Query | Before | After | MySQL | Change |
|---|---|---|---|---|
| `annotate(Count())`, a page by key | 1,194-1,213 | 6-18 | 1-5 | Groups whose keys begin with `ORDER BY` are not sorted, so `LIMIT` ends the scan |
| A page of lines, filtered by their order's customer | 203-226 | 6-19 | 2-8 | All join orders share the lowest estimate of the result, which decides how early `LIMIT` ends a scan |
| `EXISTS` with a selective subquery | 1,254-1,376 | | 2-14 | None |
| One row of a derived table; of a union | 114-139; 296-403 | | 1-5 | None |

Rewriting `EXISTS` to `IN` was considered and not built. A restricted subquery is assumed to have 20 rows, so one with millions would be read whole
for a small outer table. It needs a probe of the subquery's size at execution.

## Open

Conditions are not pushed into derived tables, hash tables do not spill, and `EXISTS` never drives a join. A join's lookups on an event loop wait for the disk one at a time.
