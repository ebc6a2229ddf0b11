# A FLOAT is stored in a string column with six digits

Open. `INSERT INTO s (v) SELECT f FROM t` stores `0.1` in a `VARCHAR(50)` for a `FLOAT` of 0.1, and MySQL 8.4 stores `0.10000000149011612`.
MySQL formats the value as a double that fits the column, except that it copies a column to `TEXT` with six digits.

`AssignmentConversion.convertSource` passes the `FLOAT` on unchanged. Generated columns use it too, so a fix must keep the values that they have
stored, and needs a group version. A scalar subquery already gets error 1235 there.

Test: `FloatAssignmentTest`.
