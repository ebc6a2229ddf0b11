# `HAVING` evaluated a volatile group key again

A model found it while it checked a lead about `GROUP BY` an alias of `FLOOR(RAND() * 3)`, whose select list had been fixed earlier.

`SELECT FLOOR(RAND() * 3) AS r, COUNT(*) ... GROUP BY r HAVING r < 2` could return the group 2 and omit others. An alias in `HAVING` is replaced by its
expression, which was evaluated anew. `Aggregation.bindHaving` now gives it the value by which the row was grouped. It costs nothing.

The table `volatile_keys` in `evaluation-order.sql` shows it in `RecordedStatementTest`, with a counter in a user variable, and had another reply without the fix.
