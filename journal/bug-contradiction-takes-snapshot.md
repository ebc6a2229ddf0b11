# A query with a contradiction takes the transaction's snapshot

Open. The fixer of [`WHERE 1 = 0`](bug-impossible-where-takes-snapshot-and-locks.md) found it.

After `BEGIN` and `SELECT ... WHERE n = 1 AND n = 2`, the next read misses a commit that came between the two. MySQL shows it, because InnoDB opens
the snapshot only when it is asked for a row. Quorate's snapshot is consistent, and holds every commit before the transaction's first query.

MySQL 8.4's choice depends on its plan. With an index on `k` and none on `n`:

| First query | MySQL takes the snapshot |
|---|---|
| `WHERE k > 5 AND k < 3` | No |
| The same with `IGNORE INDEX (k)`, or on `n` | Yes |
| `WHERE n = 1 AND n = 2`, `n + 0 = 1 AND n + 0 = 2`, `k = 1 AND k = 2`, `id IS NULL`, `NOT (1 OR n)`; `HAVING 0` | No |

Quorate agrees in the first two rows. The third needs MySQL's rewrites of predicates, such as the propagation of equalities, where a mistake about
types or collations would drop matching rows. That was not attempted. `EmptyScanTest.takesNoSnapshotForContradiction` is the expected failure.
