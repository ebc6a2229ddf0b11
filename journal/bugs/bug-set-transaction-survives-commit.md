# `SET TRANSACTION` outlived the end of an empty transaction

A model that compared the SQL engine with MySQL found it.

After `SET TRANSACTION ISOLATION LEVEL READ COMMITTED` and a `COMMIT` without any query, the next transaction still ran at that level, and
`READ ONLY` survived every `ROLLBACK`. `SessionTransactions` cleared the characteristics only if a transaction had begun.

`COMMIT`, `ROLLBACK`, DDL, `LOCK TABLES` and `FLUSH TABLES` now clear them. As in MySQL, `BEGIN`, `SET autocommit = 1` and a refused write
do not. The comparison also showed that MySQL runs DDL after it has ended a `READ ONLY` transaction, so that check now follows the implicit
commit; a read-only session is still refused.

`next-transaction.sql`, recorded from MySQL 8.4, shows it in `RecordedStatementTest`, and failed without the fix.
