# A user variable loses `UNSIGNED` (open)

A model that tested clients found it.

After `SET @u = CAST(1 AS UNSIGNED)`, `@u - 2` is -1, where MySQL 8.4 gives error 1690. The variable's value is the same on both servers, and a value from 2^63 on is unsigned.

The type of a variable follows from the Java class of its value, and `Long` means signed. A fix needs a type beside each value, in the plan guards and in the
session state that routers carry between releases. It was not attempted.

`MysqlDifferenceTest.keepsUnsignedTypeOfUserVariable` is the expected failure.
