# Connector/J read an unsigned result of a prepared statement as negative

A model found it when it sent the literals of select lists as parameters in the differential tests. With server-side statements, `SELECT u + ?` returned -615 for
a `BIGINT UNSIGNED` of 18446744073709551000 and the parameter 1. `COALESCE(i, ?)` of an `INT UNSIGNED` and -1 failed in the driver.

**Cause.** `PREPARE` described the columns for NULL parameters, so `u + ?` was a signed `DOUBLE`. Each execution sent the right type, but Connector/J keeps the flags of the first description.

**Fix.** If a select list has a parameter, `PREPARE` also plans the query for integer parameters, and reports the signedness of that plan's integer columns.

**Cost.** One more plan for such a statement, which its executions with integers use.

**Test.** `ExpressionDifferentialIT.keepsSignednessOfPreparedResult`.
