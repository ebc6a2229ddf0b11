# `sql_safe_updates` refused some predicates that MySQL accepts

Models that compared the SQL engine with MySQL found them.

`WHERE id = LAST_INSERT_ID(2)`, the same call in a subquery, `(k, v) <=> (1, 2)`, and `n = 1 AND n = 2` on a column without an index got error 1175.
MySQL 8.4 runs them.

`LAST_INSERT_ID(x)` has a side effect, so it gave no key range. With a literal argument that effect is the same in every evaluation, and
`ConditionAnalyzer` now uses the call as a key. `KeyRestriction` now derives ranges from `<=>` of rows, and finds two different integers for one column.
Such a contradiction still scans the table. [Other differences](../checks/differential-tolerances.md#sql_safe_updates) depend on MySQL's optimizer.

`MysqlDifferenceTest.acceptsPredicateUnderSafeUpdates` was an expected failure and is now a plain test, with one more predicate.
