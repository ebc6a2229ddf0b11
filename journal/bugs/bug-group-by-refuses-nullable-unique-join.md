# GROUP BY refused a join on a nullable unique key

**Found by** a model that tested transactions (`transactions/group-by-refuses-nullable-unique-join`).

**Symptom.** Grouping by `users.id` gave error 1055 for a column of `profiles`, joined on its nullable unique `user_id`.

**Cause.** `GroupingRules` let a unique key determine its row only if its columns were declared `NOT NULL`.

**Fix.** A comparison, `IN`, `BETWEEN`, `LIKE` or `IS NOT NULL` of the column serves too. In the `ON` of an outer join, it counts only for the optional tables.

**Tests.** `nullable-unique-keys.sql` in `RecordedStatementTest`.
