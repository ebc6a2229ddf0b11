# `(SELECT UUID())` gave every row the same value

A model that compared the SQL engine with MySQL found it.

`Subqueries.bindSubquery` treated every uncorrelated subquery as a constant. `Binding` now counts the volatile expressions that it binds
(`UUID`, `RAND`, `SYSDATE`, `SLEEP`, lock functions, `LAST_INSERT_ID(x)` and `:=`), and a subquery that adds to the count runs for each
row. The first attempt also recomputed a derived table inside such a subquery; MySQL keeps its rows, and so does `Relation` now. A
repeated subquery releases the memory of its rows after each run.

`volatile-subqueries.sql`, recorded from MySQL 8.4, shows it in `RecordedStatementTest`, and failed without the fix.
