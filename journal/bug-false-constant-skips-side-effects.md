# A false constant suppressed the side effects of earlier operands

A model that tested [the fix for `WHERE 1 = 0`](bug-impossible-where-takes-snapshot-and-locks.md) found it. No release has it.

`WHERE (@v := 2) AND 0 = 1` assigned nothing, `WHERE GET_LOCK('z', 0) AND @flag = 1` took no lock, and `DELETE ... WHERE '2x' AND 0` gave no error 1292.
`ConstantCondition` emptied the scan if any operand of an `AND` was false.

It now follows MySQL's order: first the operands of literals, then all operands without columns. If it reaches a side effect, warning or error before the
predicate is false, the table is scanned as in earlier releases, with that scan's snapshot and locks.

That scan evaluates the operand for each row that reaches it, and MySQL evaluates it once, so a lock's count can differ. A false condition on a prepared statement's parameter
counts as a literal, and still suppresses an earlier `GET_LOCK`.

Four cases of `EmptyScanTest` failed without the fix.
