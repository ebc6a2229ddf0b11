# An index changed the rows that a comparison found

**Found by** a model that tested 0.2.0.

**Symptom.** With an index, `id BETWEEN 2e0 AND 9007199254740993` omitted the row at its bound, also in `UPDATE` and `DELETE`. `id IN (1152921504606846976e0, 2)` omitted its row too.

**Cause.** The predicate compared doubles, so each constant stood for many values of a column with over 15 digits. The key was one of those values, and not always the constant.
MySQL has the same split: its table scan matches the neighbors of a constant, and its index does not. One answer for both access paths must therefore differ from one of MySQL's.

| Option | Result |
|---|---|
| Keep exact bounds in the key | Fixes the reported rows, but a table scan still matches neighbors that the index omits |
| Widen every key to all values with the same double | `DELETE ... WHERE decimal_key IN ('1500000000000000001', ...)` would delete up to 256 rows for each key, and MySQL one |
| Compare exactly everywhere | Changes select lists and stored expressions, where MySQL has one answer. `balance >= ?` would miss a long `DECIMAL` that the client has read as a double. |
| Give 1235 for a neighbor | Refuses ordinary ranges over consecutive large ids |
| Rewrite only the conditions that an index could answer (chosen) | Each comparison has one of MySQL's two answers, with and without an index |

**Fix.** `WideColumnComparisons` converts the string and floating-point constants of `=`, `<=>`, `<=`, `>=`, `IN` and `BETWEEN` to decimals, before both the filter and the keys are derived. That is the answer of MySQL's index.
A double beside a `DECIMAL` with a fraction is approximate by nature, so it keeps the answer of the table scan, and `ConditionAnalyzer` widens its key to the adjacent doubles.

**Cost.** Without an index, `n IN (1.5e18, 2)` no longer matches 1500000000000000001, which MySQL's table scan does. The negation of such a condition still rounds, as in all of MySQL's plans, so that row satisfied neither, until [a later fix](bug-row-matches-neither-in-nor-not-in.md).
An equality of a wide fractional `DECIMAL` and a double reads a short range instead of one key.

**Tests.** `IndexedComparisonTest` runs seeded reads and writes on two tables that differ only in an index, for nine column types, with literals, parameters and variables.
`BigintComparisonTest` required different rows for an indexed and an unindexed column. Its cases of rounding now use a select list, and it requires the same rows for both columns in `WHERE`.
`OpenSqlDifferenceTest.keepsTypeOfUserVariableFromPreparation` moved to a select list too, because that difference no longer shows in `WHERE`.
