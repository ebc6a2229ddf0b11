# Connector/J read an unsigned result of a prepared statement as negative

A model found it when it sent the literals of select lists as parameters in the differential tests. With server-side statements, `SELECT u + ?` returned -615 for
a `BIGINT UNSIGNED` of 18446744073709551000 and the parameter 1. `COALESCE(i, ?)` of an `INT UNSIGNED` and -1 failed in the driver.

**Cause.** `PREPARE` described the columns for NULL parameters, so `u + ?` was a signed `DOUBLE`. Each execution sent the right type, but Connector/J keeps the flags of the first description.

**Fix.** If a select list has a parameter, `PREPARE` also plans the query for integer parameters, and reports the signedness of that plan's integer columns.

**Cost.** One more plan for such a statement, which its executions with integers use.

**Test.** `ExpressionDifferentialIT.keepsSignednessOfPreparedResult`.

## A string or NULL beside an unsigned column

**Found by** a model that compared mixed parameters on MySQL 8.4, 0.2.0 and the fix of [string parameters](bug-string-parameter-changes-stored-number.md).

`COALESCE(?, u)` of an unsigned column below 64 bits is signed for an integer parameter, and so at `PREPARE`, but unsigned for a string or NULL. Connector/J read -1 for
'18446744073709551615', a regression. With NULL it read -56 for a `TINYINT UNSIGNED` of 200, as it does from 0.2.0. `IF`, `CASE`, `IFNULL` and `GREATEST` did the same.

| Option | Result |
|---|---|
| Describe it as unsigned, as MySQL does | `COALESCE(u, ?)` with the integer -1 is then misread, which was the first bug |
| Convert integer parameters to the derived type too | `COALESCE(u, ?) - 20` would get error 1690 where 0.2.0 returns a number |
| Send a `DECIMAL` whenever the signedness differs from the description | A statement that a router has moved has no description, and mysql2 would return a string for every small value |
| Give the parameter a type in which the highest bit is 0 (chosen) | NULL is a `BIGINT UNSIGNED`, as in MySQL, and a string from 2^63 on is a `DECIMAL` |

Only the last was built. Arithmetic on such a `DECIMAL` is exact where MySQL gives 1690, and `NULLIF(?, u)` of it gets 1235, as in 0.2.0.

**Computed results.** Arithmetic on the result of such a call can still reach 2^63, as in `COALESCE(?, u) * 2` with '9223372036854775807'. Connector/J read -2; the server's value and type are MySQL's.
0.2.0 does that for NULL, and returned a rounded `DOUBLE` for a string. `UnsignedResultGuard` now gives such a value error 1235, unless it is a table column or a `CAST`.

**Test.** `ExpressionDifferentialIT.sendsSelectedUnsignedValueThatDriverReadsCorrectly` failed before each of the two changes.
