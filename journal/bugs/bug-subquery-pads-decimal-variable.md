# A subquery padded arithmetic on a decimal variable

A model that tested 622b91dc found this regression of [that fix](bug-derived-numeric-types.md). With `@x = 1.50`, `SET s = (SELECT @x + 1)` stored 30 fractional digits for MySQL's 2.50. `(SELECT @i / 3)` had always lost digits.

**Cause.** The subquery's item was rounded to the scale of its type, as for a client. MySQL replaces a query without a table by its item.

**Fix.** `QueryPlanner.planScalarQuery` leaves the digits of such an item unchanged.

**Test.** `decimal-subqueries.sql` in `RecordedStatementTest`.
