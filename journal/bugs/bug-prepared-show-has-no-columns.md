# A prepared `SHOW` or `DESCRIBE` reported no columns

A model that tested the clients found that PHP's mysqli throws if `bind_result()` precedes `execute()` of `SHOW TABLES`.

The preparation described only data statements. It now parses a `SHOW` and reports its columns, without reading rows or looking up its table. As in MySQL 8.4,
`SHOW CREATE`, `SHOW ENGINES`, `SHOW GRANTS`, `SHOW PROCESSLIST` and `EXPLAIN` report theirs only at execution. So does `SHOW MIGRATIONS`.
The cost is that the preparation confirms the primary, like that of a query.

Eight cases of `PreparedShowTest` failed without the fix.
