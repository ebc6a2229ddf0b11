# A false constant suppressed the side effects of earlier operands

A model that tested [the fix for `WHERE 1 = 0`](bug-impossible-where-takes-snapshot-and-locks.md) found it. No release has it.

`WHERE (@v := 2) AND 0 = 1` assigned nothing, `WHERE GET_LOCK('z', 0) AND @flag = 1` took no lock, and `DELETE ... WHERE '2x' AND 0` gave no error 1292.
`ConstantCondition` emptied the scan if any operand of an `AND` was false.

It now follows MySQL's order: first the operands of literals, then all operands without columns. A parameter of a prepared statement is no literal.
An assignment of a constant, a lock function or `LAST_INSERT_ID(x)` among them runs once, before the scan, which reuses its value. At a warning, an error or an operand
that changes between rows, the table is scanned as in earlier releases.

**First attempt.** Side effects were left to the scan too. It took a lock once for each row, and none in an empty table.

Of 1,200 random statements with side effects, 376 differed from MySQL 8.4 before the second fix and 29 after it. Most of those seen are a `DELETE` whose predicate has no column,
in which MySQL calls a lock function twice or not at all.

**Other variables.** In a statement with `:=`, every user variable counted as changing between rows, so `WHERE (@v := n) AND @flag = 1` assigned `@v` although `@flag` was false.
Now only the assigned variables do. Of 2,500 random statements that read and assign variables, 311 differed from MySQL 8.4 before this change and 238 after it; in their rows, 31 and 29.
One agreed only before: MySQL assigns `@v` in `n = 3 AND (@v := n) AND @unset`.

**Failed attempt.** Running `@v := @other` once, like an assignment of a literal, left 219 differences, but changed the final `@v` of 7 more statements that had agreed.

**Refusal.** The remaining differences come from MySQL's order of operands, and `DELETE ... WHERE RELEASE_LOCK('h')` deleted every row where MySQL deletes none. `SideEffectRules` now gives error 1235 for `:=`,
`GET_LOCK`, `RELEASE_LOCK` and `RELEASE_ALL_LOCKS` in any condition of a write, subqueries included. `IS_FREE_LOCK` and `IS_USED_LOCK` change nothing, and stay.
In a query it refuses only a side effect of a column that precedes a test of a column.

Refusing a counter such as `(@n := @n + 1) AND x = 0` too was tried and dropped: it counts the rows that a plan examines, in MySQL as well, so it has no single right answer.

Tests: `EmptyScanTest`, and `PredicateSideEffectTest`, whose refusals failed before and replace the expected failure in `EmptyScanTest`.
