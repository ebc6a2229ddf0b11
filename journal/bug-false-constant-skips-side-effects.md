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

**Open.** In a statement with `:=`, every user variable counts as changing between rows, so `WHERE (@v := n) AND @flag = 1` assigns `@v`, as in earlier releases.
MySQL skips it if `@flag` is false. The planner would need the names of the assigned variables, which was not tried.

Tests: `EmptyScanTest`, in which `skipsAssignmentOfColumnBeforeFalseVariable` is the expected failure.
