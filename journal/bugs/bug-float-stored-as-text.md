# A FLOAT was generated as text with six digits

Fixed. For a `FLOAT` of 0.1, a generated `VARCHAR(50)` held `0.1`, and in MySQL 8.4 `0.10000000149011612`.
MySQL formats the value as a double that fits the column, except that it copies a column to `TEXT` or `BLOB`, and converts one in `ALTER TABLE`, with six digits.

Statements follow that rule (`AssignmentConversion.convertStatementSource`), and so do expressions of `ConversionVersion.V4`. Earlier expressions keep the values that they have stored.
Rejected: adding a cast to the stored text, which would outlive a change of the operand's type. Default expressions were listed too, wrongly: none of them can be a `FLOAT`.

Test: `FloatAssignmentTest`.
