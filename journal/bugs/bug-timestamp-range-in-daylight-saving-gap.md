# An index range lost rows if its bound was in a daylight saving gap

A model that compared the SQL engine with MySQL found it.

In `America/New_York`, `created >= '2026-03-08 02:30:00'` missed the rows of 03:00 to 03:29 when it used an index on the `TIMESTAMP`.
Java moves a nonexistent time forward by the length of the gap, and `KeyValue` reported the result as equal to the operand.

`Temporals.toInstant` returns the transition instead, and `KeyValue` derives the order from that instant. `UNIX_TIMESTAMP` and
`CONVERT_TZ` use it too, and keep the fraction as MySQL does. In the repeated hour of autumn, MySQL's index and table scan disagree, and
Quorate's give the same two answers; that is unchanged.

`time-zones.sql`, recorded from MySQL 8.4, shows it in `RecordedStatementTest`, and failed without the fix.
