# A lone `SAVEPOINT` consumes `SET TRANSACTION` (open)

A model that tested [a related fix](bug-regressions-of-begin-and-insert-id-keys.md) found it. With autocommit off, `SAVEPOINT` begins a transaction, which MySQL does only at the first table.
After `SET TRANSACTION READ ONLY; SAVEPOINT a`, an `INSERT` that follows `SET autocommit = 1` therefore succeeds instead of getting 1792, and another `SET TRANSACTION` gets 1568. No fix was tried for these two.

`MysqlDifferenceTest.keepsAccessModeOfNextTransactionAcrossSavepointAndAutocommit` is the expected failure.
