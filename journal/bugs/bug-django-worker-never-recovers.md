# After an outage, a Django worker failed forever

**Found by** a model that tested the clients. No release has it; [closing after a refused `SET`](bug-refused-rollback-leaves-autocommit-off.md) caused it.

**Symptom.** A program outside Django's request cycle retried `transaction.atomic()`. After a lost majority, 0 of 20 jobs succeeded.

**Cause.** The router refused `SET AUTOCOMMIT = 0` and closed the connection. Django reconnects only after a failed `ROLLBACK`, which it does not send then.

**Fix.** The router answers that statement with success, and the next command with the error 1290 and a close. No statement runs with the wrong setting.

**Regression.** A model that tested this fix found that the reply's status showed no transaction. MariaDB Connector/J, and Connector/J with `useLocalTransactionState`,
then omitted `COMMIT` and reported success for a lost transaction. The status now always shows a transaction.

**Rejected.** Keeping the connection after the error would let a pool whose default is autocommit off reuse it with autocommit on.

**Cost.** The next command fails even if the group has recovered by then.

**Tests.** `refusesCommandThatFollowsDisablingOfAutocommit` and `reportsOpenTransactionWhileRefusalIsDeferred` in `HeldRequestsTest`, which fail without their fixes.
