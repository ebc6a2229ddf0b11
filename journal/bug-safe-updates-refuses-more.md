# `sql_safe_updates` refuses some predicates that MySQL accepts (open)

Models that compared the SQL engine with MySQL found them.

`WHERE id = LAST_INSERT_ID(2)`, the same call in a subquery, and `n = 1 AND n = 2` on a column without an index get error 1175. MySQL 8.4
runs them. The refused statement changes nothing, and a `LIMIT` lets it run.

`LAST_INSERT_ID(x)` has a side effect, so it is evaluated for each row and gives no key range. The form with a subquery was accepted until
volatile subqueries ran for each row; undoing that would again store one `(SELECT UUID())` in all rows. `KeyRestriction` finds
contradictions only in indexed columns. In each case Quorate would scan the table, which is what the setting is meant to prevent, so a
fix has to change the access path and not only the check. It was not attempted.

`MysqlDifferenceTest.acceptsPredicateUnderSafeUpdates` is the expected failure.
