# UNION neither padded BINARY nor printed FLOAT as MySQL does

**Found by** a model that compared Quorate with MySQL 8.4 (`reports/union-of-binary-or-float-differs`).

**Symptom.** `'a'` in a `BINARY(2)` and a `BINARY(4)` gave two rows. The `FLOAT` 0.1 beside text gave `0.1`, and in MySQL `0.10000000149011612`.

**Cause.** A union converted its values as `COALESCE` does. MySQL stores them in a temporary table's column.

**Fix.** `DerivedColumn` derives that column's length, pads a `BINARY` to it, and prints a number with as many digits as fit. Of 2,738 statements over all pairs of 37 values, 648 differed, and 24 still do,
by the width of a computed value. The first version also padded the union of an `IN`, whose branches MySQL compares one by one. Storing through `Coercion` was tried, and refused every `FLOAT` beside a short string.

**Tests.** `derived-values.sql` in `RecordedStatementTest`.
