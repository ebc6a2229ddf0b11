# An index on a TIMESTAMP missed the second occurrence of the repeated hour

**Found by** a model that tested the [fix for storing offsets](bug-timestamp-offset-lost-in-repeated-hour.md), and the model that followed its lead.

**Symptom.** In New York, `DELETE ... WHERE t IN ('2024-11-03 01:30:00-05:00', '2020-01-01')` deleted the row of `-04:00`. `BETWEEN` had the same bound. A join, `EXISTS` or `IN (subquery)`
on two `TIMESTAMP` columns matched a row of the second occurrence with the row of an hour earlier, or with none.

**Cause.** A key was computed from the operand's local time, which `KeyValue` read as its first occurrence.

**Fix.** `ConditionAnalyzer.convertKeyOperand` passes the instant in the forms in which MySQL 8.4 does.

MySQL itself finds the first occurrence for `=`, `<=>`, `<`, `>`, a list of one value and a scalar subquery, and both without an index. Those are unchanged. It also loses the instant of a parameter, of
a column of another scale and in some plans of `IN (subquery)`, which Quorate keeps. An offset that the session's zone does not have at that time still gets error 1235.

A first test filled its second table by `INSERT ... SELECT`, and so recorded wrong matches: MySQL moves the copied values to the first occurrence.

**Tests.** The statements on `events` in `repeated-hour.sql`, and `RepeatedHourTest` for the forms in which MySQL errs.
