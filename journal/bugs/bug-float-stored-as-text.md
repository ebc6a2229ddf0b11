# A FLOAT is generated as text with six digits

Open for stored expressions. For a `FLOAT` of 0.1, a generated `VARCHAR(50)` holds `0.1`, and in MySQL 8.4 `0.10000000149011612`.
MySQL formats the value as a double that fits the column, except that it copies a column to `TEXT` or `BLOB`, and converts one in `ALTER TABLE`, with six digits.

Statements follow that rule (`AssignmentConversion.convertStatementSource`). Stored expressions must keep the values that they have stored, so their fix needs
a new `ConversionVersion`.

Test: `FloatAssignmentTest`.
