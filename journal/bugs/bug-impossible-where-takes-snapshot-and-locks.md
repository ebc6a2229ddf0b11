# `WHERE 1 = 0` took the snapshot, and locked the whole table

A model that tested the clients saw that `SELECT ... WHERE 1 = 0`, which frameworks send for metadata, fixed the transaction's snapshot. The next read then missed
a commit that MySQL shows. The fixer found that an `UPDATE`, `DELETE` or locking read with that predicate locked every row, and that `LIMIT 0` neither waited for a
`WRITE` lock nor began a transaction.

A scan opened the snapshot before it built its key ranges, and constants did not restrict them.

`ConstantCondition` now empties the ranges if the predicate's operands without columns make it false. A scan without ranges takes no snapshot and no lock, and
gets no error 1412. Every query of a table waits for `WRITE` locks and begins the transaction. The cost is one more evaluation of those operands.
The first version reported their warnings twice; an operand with a warning or an error is now left to the scan.

MySQL's optimizer finds more contradictions, such as `n = 1 AND n = 2`, `id IS NULL`, `NOT (1 OR n)` and `HAVING 0`. Quorate [now finds those, but not all](bug-contradiction-takes-snapshot.md).

Eleven cases of `EmptyScanTest` failed without the fix.
