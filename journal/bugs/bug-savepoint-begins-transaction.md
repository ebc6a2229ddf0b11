# A `SAVEPOINT` before the first table acted as one after it

A model that tested [a related fix](bug-regressions-of-begin-and-insert-id-keys.md) found that, with autocommit off, a lone `SAVEPOINT` consumed `SET TRANSACTION`,
and made the next one error 1568. The fixer found that `ROLLBACK TO` such a savepoint kept the snapshot and the locks, so the next read was older than MySQL's.

`SAVEPOINT` created the transaction. InnoDB has none before the first table, and rolls back completely to a savepoint from that time.

The transaction and its characteristics are now created at the first table, and a rollback to an earlier savepoint replaces it. Unlike in MySQL, the status flags
show a transaction from the savepoint on: a switchover must wait for it, and a failover must report its loss. It costs nothing.

Four cases of `SavepointTest` failed without the fix. `MysqlDifferenceTest.keepsAccessModeOfNextTransactionAcrossSavepointAndAutocommit` was the expected failure.
