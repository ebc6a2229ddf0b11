# ANY and ALL rounded only the subquery's values

**Found by** a model that tested transactions (`transactions/all-subquery-rounds-one-side`).

**Symptom.** `DELETE ... WHERE won / played < ANY (SELECT won / played ...)` removed every row: 0.666666666 is less than 0.6667.

**Cause.** `Subqueries` planned such a query with its results rounded to their declared scale.

**Fix.** The subquery of `IN`, `ANY` and `ALL` keeps all digits. The comparison with MySQL found the same rounding in four more forms, which are fixed too: a subquery without a table,
one with `DISTINCT` or a plain `GROUP BY` (MySQL removes both), `IN` of a union, and a union's branch, which was rounded to its own scale before the union's.
MySQL itself rounds a union beside `<` or `>` in `WHERE`, so Quorate does too.

**Tests.** `derived-values.sql` in `RecordedStatementTest`.
