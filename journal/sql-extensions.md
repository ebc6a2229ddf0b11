# Writes of a join, WITH, windows and digests

## Problem

With joins and foreign keys in place, Django and Hibernate still got error 1235 for bulk writes with a join, windows, JSON constructors, `>= ALL` and
`STR_TO_DATE` ([check](checks/foreign-keys.md)). An operator could not tell which statements load a node.

## Writes of a join

| Decision | Alternative, and why not |
|---|---|
| The join runs to its end under its locks, and then each target row is written once | MySQL writes its first table during the join. The values then depend on the join order, and a write could move a row ahead of a scan. |
| The syntax marks the join's tables as possible targets, and the planner decides | `SET n = 1` names no table, and the first step of [admission](statement-admission.md) has no catalog. Exclusive locks on all tables would refuse `LOCK TABLES t WRITE, s READ`. |
| A value that reads a column of another assignment gets error 1235 | Old values for all would be one of MySQL's answers, but not the one that an application has seen. |
| An inner join deletes children first; an outer or straight join in its own order | In our join order, a `DELETE` that works on MySQL could get error 1451 by table size. |

Wrong guess: that `sql_safe_updates` refuses a full scan of any table of the join. MySQL looks only at the changed tables.

## WITH, LATERAL and windows

- Each reference to a `WITH` query or a named window parses its tokens again, so the planner sees an ordinary derived table with nodes of its own.
  Sharing one result would need a second kind of relation. Forty definitions can double the text forty times, so repeated tokens have a limit,
  and the check of a definition's syntax expands nothing. Two references would disagree on `RAND()`, which gets error 1235.
- A lateral table is a correlated derived table whose outer row is the joined row. It releases the memory of its sort after each outer row.
- One node computes all window functions, with one sort for each distinct order. Accumulators cannot remove a row, so a frame with a moving start
  costs its width for each row. It can be killed. An exact aggregate up to `UNBOUNDED FOLLOWING` runs backwards, because it took 1 s for 10,000 rows and over 15 s for 80,000.

A document is stored as normalized text, and MySQL's keeps the types `DECIMAL`, `DATE` and `TIME`. Refusing those values would exclude the nested
reads of ORMs, and accepting them everywhere would store 1.5 for 1.50. They are accepted in a query that neither compares, converts nor inspects JSON.
The signedness of an integer is lost too, which only `JSON_TYPE` shows ([bug](bugs/bug-json-integer-loses-signedness.md)).

`JoinDifferentialIT` with 20 seeds and 400 of these queries for each found:

| Difference | Cause | Action |
|---|---|---|
| `AVG(m / 3) OVER (...)`, and `AVG(id) * 3` beside a window | MySQL's temporary tables round arguments and aggregates | The same rounding |
| `JSON_REMOVE(doc, '$.a[0]')` of a scalar | MySQL removes the scalar | The same |
| `JSON_OBJECTAGG(id, a > 1)` | `true` or 1, by plan | Error 1235 |
| Year 0 in `STR_TO_DATE` | MySQL returns NULL | The same |
| Row order of prepared lateral joins | The test made parameters of `ORDER BY 1, 2, 3`. The first guess, MySQL's hash join, was wrong. | The test names the columns |
| `MAX(d) OVER (ORDER BY d DESC ROWS BETWEEN 1 FOLLOWING ...)` | MySQL returns NULL, and the maximum for `d + 0` | The test aggregates an expression |

After the first five, that last one was the only difference in 13,696 statements. Aliases of the select list were first resolved in windows; MySQL gives error 1054.

## Digests

The text that keys the statement cache keeps the literals of select lists, `ON` and DDL, so a digest needs its own pass over the tokens. That pass runs once,
with the parser. An execution adds a map lookup and three additions, and shares its clock reading with admission control. In a loop on four threads
**of a loaded machine** this took 28 to 33 ns of processor time. `StatementStatisticsTest` checks that it allocates nothing.

`/metrics` needs no credentials, so its label is the digest's id, and the text is in a table for admins. Without eviction, a framework's schema migrations
would fill the 200 entries before the first request. The log has a rate limit and its own thread, because a failover or a stalled disk makes every statement slow.

## Not built: CREATE TABLE ... SELECT

MySQL 8.4 commits the table and its rows together. A log entry has either catalog changes or rows.

| Option | Why not |
|---|---|
| Create, insert, and drop after an error | A failover in between leaves an empty table, and the router's retry then reports that it exists. |
| Fill a hidden table, then rename it | A failover leaves the hidden table, and readers of the binary log get its rows under the hidden name. |
| One entry with both | Correct. It needs a new kind of entry in apply, the binary log and the archive. |
