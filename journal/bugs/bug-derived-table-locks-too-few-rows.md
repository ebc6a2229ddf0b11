# A locking derived table under an outer LIMIT locked too few rows

**Found by** a model that tested transactions.

**Symptom.** `SELECT * FROM (SELECT * FROM k LIMIT 3 FOR UPDATE) d LIMIT 1` locked one row, and MySQL 8.4 three. `EXISTS` did the same.

**Cause.** A derived table that is read first is streamed, and ended with its consumer.

**Fix.** If it has a locking read and MySQL would materialize it, `PlanNode.DerivedTable` runs its input to the end. A table that MySQL merges locks only the rows taken, there too.

A `UNION` outside `FROM` is unchanged. Under `LIMIT 1`, MySQL locked the first row of each branch, and Quorate the returned row.

**Test.** `DerivedTableLockTest`.
