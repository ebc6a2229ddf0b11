# `YEAR()` was signed

A model that fixed decimal arithmetic found it in a random comparison with MySQL 8.4. There `YEAR(NOW()) - 9999` is error 1690, because the result is unsigned; Quorate returned the negative difference.
A comparison of about 600 integer expressions found the same in `IS_USED_LOCK`, `RELEASE_ALL_LOCKS` and the integer system variables.

All are now unsigned. `YEAR()` is narrower than a `BIGINT`, so that `COALESCE(YEAR(d), 0)` stays an integer, as in MySQL.

**A failed attempt.** Commit c94c5df7 made `YEAR()` unsigned in every generated column and `CHECK` from group version 3. It was undone: at the end of a rolling upgrade,
an existing `CHECK (YEAR(d) - 2000 < 50)` began to reject dates before 2000, and a migration could not convert such rows of a generated column.

**Stored expressions.** Each now records the group version at which it was defined, which decides its types and how it reads strings. It keeps that version through an `ALTER TABLE` that repeats its
text, and through `CREATE TABLE ... LIKE`. `SHOW CREATE TABLE` prints an old `YEAR()` in integer arithmetic as `cast(year(d) as signed)`, so that a dump loads here and in MySQL.
The cost is version 3 of the table definition format.

`MysqlDifferenceTest.treatsYearOfDateAsUnsigned`, `signedness.sql` in `RecordedStatementTest` and `StoredYearUpgradeTest.rejectsNegativeDifferenceInNewTable` show the fix. The rest of that class and
`ConversionVersionTest.givesOnlyNewExpressionsTheVersionOfTheGroup` show that old expressions keep their results.

A model that tested the fix found that Connector/J returned an `Integer` for `YEAR(d)` instead of a `Long`. The result is described as a `BIGINT` again, which `ResultSetEncoderTest` checks.
