# `YEAR()` was signed

A model that fixed decimal arithmetic found it in a random comparison with MySQL 8.4. There `YEAR(NOW()) - 9999` is error 1690, because the result is unsigned; Quorate returned the negative difference.
A comparison of about 600 integer expressions found the same in `IS_USED_LOCK`, `RELEASE_ALL_LOCKS` and the integer system variables.

All are now unsigned. `YEAR()` is narrower than a `BIGINT`, so that `COALESCE(YEAR(d), 0)` stays an integer, as in MySQL.

**Open.** In a generated column or `CHECK`, `YEAR()` stays signed. Commit c94c5df7 made it unsigned there from group version 3, and that part was undone: at the end of a rolling upgrade,
an existing `CHECK (YEAR(d) - 2000 < 50)` began to reject dates before 2000, and a migration could not convert such rows of a generated column. That is worse than accepting an exact negative
difference. Changing only new tables needs a version in each stored expression, and a dump of an old table would then not load.

`MysqlDifferenceTest.treatsYearOfDateAsUnsigned` and `signedness.sql` in `RecordedStatementTest` show the fix. `StoredYearUpgradeTest` and
`StoredExpressionTest.keepsYearSignedInMigrations` show that stored expressions keep their results; `rejectsNegativeDifferenceInNewTable` is the expected failure.

A model that tested the fix found that Connector/J returned an `Integer` for `YEAR(d)` instead of a `Long`. The result is described as a `BIGINT` again, which `ResultSetEncoderTest` checks.
