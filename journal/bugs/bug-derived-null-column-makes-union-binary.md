# A derived table's NULL made a union's numbers sort as bytes

**Found by** a model that tested transactions (`transactions/derived-null-column-makes-union-binary`).

**Symptom.** With `NULL AS amount` in a `WITH` query, the greatest of 7, 120 and 20 in a union with it was 7.

**Cause.** NULL has a binary type, which the common type skips only for an `IGNORABLE` operand. A derived table's column lost that mark.

**Fix.** It [keeps the coercibility](bug-derived-literal-overrides-column-collation.md). An `ENUM` whose other branches are all NULL also keeps its type and order, as in MySQL.

**Tests.** `derived-values.sql` in `RecordedStatementTest`.
