# A user variable lost `UNSIGNED`

A model that tested clients found it.

After `SET @u = CAST(1 AS UNSIGNED)`, `@u - 2` was -1, where MySQL 8.4 gives error 1690. The type of a variable follows from the Java class of its
value, and every integer below 2^63 was a `Long`, which means signed.

A variable now holds each unsigned integer as a `BigInteger`, so the plan guards and the session state need no new field. Earlier releases read that tag, and make a
small value signed as before. As in MySQL, a statement that assigns a variable reads it with the signedness that it had at the start, and `-@u` is a `BIGINT`.

A program that subtracts from such a variable below zero now gets MySQL's error 1690.

`MysqlDifferenceTest.keepsUnsignedTypeOfUserVariable`, formerly an expected failure, and `readsUserVariableWithItsSignednessAtStartOfStatement` failed without the fix.
