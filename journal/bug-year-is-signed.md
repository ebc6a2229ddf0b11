# `YEAR()` was signed

A model that fixed decimal arithmetic found it in a random comparison with MySQL 8.4. There `YEAR(NOW()) - 9999` is error 1690, because the result is unsigned; Quorate returned the negative difference.
A comparison of about 600 integer expressions found the same in `IS_USED_LOCK`, `RELEASE_ALL_LOCKS` and the integer system variables.

All are now unsigned. `YEAR()` is narrower than a `BIGINT`, so that `COALESCE(YEAR(d), 0)` stays an integer, as in MySQL.

A stored expression is bound with both types, and writes and migrations below group version 3 evaluate the signed one. So does an expression with a constant that overflows
while it is bound, whose table could otherwise not be read. Stored values stay. A row that an earlier release accepted under a `CHECK` with a negative difference can be updated only with a valid value.

`MysqlDifferenceTest.treatsYearOfDateAsUnsigned` and `signedness.sql` in `RecordedStatementTest` show the fix. `StoredYearUpgradeTest` and
`StoredExpressionTest.keepsYearSignedInMigrationsOfVersion2` show both versions.
