# A query with a contradiction takes the transaction's snapshot

Fixed for integer columns, and open for others. The fixer of [`WHERE 1 = 0`](bug-impossible-where-takes-snapshot-and-locks.md) found it.

After `BEGIN` and `SELECT ... WHERE n = 1 AND n = 2`, the next read missed a commit that came between the two. MySQL shows it, because InnoDB opens
the snapshot only when it is asked for a row. Quorate's snapshot is consistent, and holds every commit before the transaction's first query.

MySQL 8.4's choice depends on its plan. With an index on `k` and none on `n`:

| First query | MySQL takes the snapshot |
|---|---|
| `WHERE k > 5 AND k < 3` | No |
| The same with `IGNORE INDEX (k)`, or on `n` | Yes |
| `WHERE n = 1 AND n = 2`, `n + 0 = 1 AND n + 0 = 2`, `k = 1 AND k = 2`, `id IS NULL`, `NOT (1 OR n)`; `HAVING 0` | No |

`Contradictions` now evaluates a column's comparisons with integers at the value of its integer equality, and knows that a `NOT NULL` column is not NULL.
`ConstantCondition` descends into `NOT`, and a false constant `HAVING` skips the scan. The cost arises only where one conjunction tests a column twice.

None of 20,000 random predicates returned other rows with the change. Of 600 more, 151 differed from MySQL in the snapshot before, and 47 after it.

**Failed attempt.** Evaluating every comparison at that value took no snapshot for `n = NULL AND n = 2` and `n > '1' AND n = 0`, where MySQL takes one.

**Open.** Equalities of strings and expressions, `NOT IN`, and constants outside the column's range still take the snapshot. A string's equality does not determine its value,
so the same substitution would drop matching rows. `EmptyScanTest.takesNoSnapshotForContradictionOfStringsOrExpressions` is the expected failure, and
`takesNoSnapshotForContradiction` failed without the fix.
