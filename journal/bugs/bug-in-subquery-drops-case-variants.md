# DISTINCT in a subquery hid values from a case-sensitive comparison

**Found by** a model that tested the clients (`in-subquery-drops-case-variants`).

**Symptom.** `DELETE FROM files WHERE name NOT IN (SELECT DISTINCT file_name ...)` deleted the referenced `'Scan.PDF'` from a `utf8mb4_bin` column. So did `GROUP BY` and `UNION`.

**Cause.** The subquery removed duplicates in its own collation, and the comparison used the outer one. MySQL removes that step from such a subquery.

**Fix.** In the subquery of `IN`, `ANY` or `ALL` and in its branches, only identical bytes are duplicates, and a `GROUP BY` without aggregates or `HAVING` acts as that `DISTINCT`.
Omitting the step was rejected: the statement keeps the subquery's values in memory, and `DISTINCT` can reduce millions of them to a few.

**Cost.** Such a `GROUP BY` now needs a hash table even if an index has its order.

**Test.** `deduplicated-subqueries.sql` in `RecordedStatementTest`.
