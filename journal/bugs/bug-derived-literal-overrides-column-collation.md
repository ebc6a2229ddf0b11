# A derived table's literal overrode a column's collation

**Found by** a model that tested transactions (`transactions/derived-literal-overrides-column-collation`).

**Symptom.** `DELETE FROM links WHERE code IN (SELECT 'aB' UNION ALL ...)` also deleted `'Ab'` from an `ascii_bin` column. A `utf8mb4_unicode_ci` column got a false error 1267.

**Cause.** A derived table's column and a subquery kept only the type of their item, and were then as strong as a table's column. MySQL keeps the item's coercibility.

**Fix.** `Coercibility.ofPassedValue` is the one rule for derived tables, unions, subqueries and their index lookups, aggregates and window functions.

The kind was checked against MySQL 8.4 with about 42,000 generated statements: 67 values, passed in 17 ways, and then compared or converted. What still differs:

- MySQL merges a simple derived table, and then reads a hexadecimal literal, a computed `FLOAT` or an `IF` over several types by its expression. Quorate gives the temporary table's answer.
  Passing on the marks of those expressions was rejected: it would turn working statements such as `SUM(v)` of `COALESCE(amount, '')` into error 1235.
- A user variable, or `MAX` of a concatenation of two collations, gets an answer where MySQL has error 1267. The type of a string that is always NULL can differ.
- A `DATE` beside a scalar subquery's string that is no date gets error 1525. `CONCAT(MAX(float_column))` has six digits. An `ENUM` beside a number in `IN (SELECT ...)` can differ.

`GROUP BY t.name COLLATE x` also got a false error 1055, because `Scope.areEquivalent` had no case for `COLLATE`.

**Tests.** `derived-values.sql` in `RecordedStatementTest`.
