# A costly `LIKE` ignored `KILL` and blocked other long statements

A model that tested resource limits found it.

`REPEAT('é', 60000) LIKE CONCAT('%', REPEAT('e', 15000), 'b')` kept its worker slot for minutes. The match recorded its work once,
before it started, and each step on a non-ASCII character built two collation keys.

The match now reports its progress every 4,096 steps, where the statement checks for `KILL` and its timeout and yields its slot.
`CharacterClasses` numbers the characters of a collation on first use, so a step is an array lookup for any character. That takes at
most 9 MiB for each case-insensitive collation, if every block of Unicode is used. Results and the work that stored expressions record
are unchanged.

`CREATE TABLE` with 20,000 unnamed keys blocked a slot likewise, because naming them is cubic. The limits on indexes and on added columns
are now checked first, and `ColumnListEditor` no longer lists all clauses for each changed column.

`CostlyStatementTest` shows both inputs; each of its tests failed without the fix.
