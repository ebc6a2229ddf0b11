# Two fixes of MySQL differences broke rare statements

A model that tested those fixes against MySQL 8.4 and the previous build found both.

| Statement | Cause | Fix |
|---|---|---|
| `WHERE k = (SELECT LAST_INSERT_ID(2) ORDER BY i)` gave error 1815 | The correlated subquery became a key value, which is evaluated without a row. | A subquery with `ORDER BY` or `GROUP BY` is no key. |
| `BEGIN` after a lone `SAVEPOINT` ignored a change of the session's access mode | `SAVEPOINT` begins a transaction, from which `BEGIN` inherited. MySQL has none until a table is used. | Such a transaction passes nothing on. |

`TransactionTest.evaluatesCorrelatedInsertIdSubqueryForEachRow` and `inheritsNoAccessModeFromSavepointsAlone` failed without the fixes.

A model that tested the clients then found that `SET TRANSACTION READ ONLY; SAVEPOINT a; BEGIN` lost the access mode with autocommit off. `BEGIN` now inherits from such a transaction.
`TransactionTest.keepsAccessModeOfNextTransactionAcrossSavepointAndBegin` failed without that.
