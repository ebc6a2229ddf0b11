# The select list was evaluated before `ORDER BY`, `LIMIT` and `OFFSET`

A model that compared the SQL engine with MySQL found it.

`SELECT id, @rank := @rank + 1 ... ORDER BY score LIMIT 3` numbered the rows in scan order, `GET_LOCK` ran for rows that were not
returned, and an overflow in such a row failed the query. `QueryPlanner` projected every row and then sorted the results.

The projection now follows the offset, and also the sort unless MySQL needs a temporary table: for `DISTINCT`, grouping or a volatile sort
key. Such a sort holds the columns that the query reads, which can be larger than its results, as in `LENGTH(body)`. It is therefore used
only where it changes the outcome: under a `LIMIT`, or with a volatile select list.

The same model saw `GROUP BY` an alias of `FLOOR(RAND() * 3)` return two groups with one key, because the output evaluated the key again.
`Aggregation` now stores a volatile key in the row, where the select list and `ORDER BY` read it.

`evaluation-order.sql`, recorded from MySQL 8.4, and `StatementEffectTest` show them, and failed without the fixes.
