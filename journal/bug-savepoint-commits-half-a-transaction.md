# A failover before SAVEPOINT committed half a transaction

**Found by** a model that tested the clients. 6b45cd6 has it too.

**Symptom.** Django and SQLAlchemy code that caught database errors around a nested block committed a credit without its debit.

**Cause.** `SAVEPOINT` got the only error 1213, and the frameworks continued the outer transaction.

**Fix.** `SAVEPOINT` fails and leaves the loss pending.

**Cost.** A retry that begins with `SAVEPOINT` fails until the client sends `ROLLBACK` or another statement of the transaction.

**Open.** SQLAlchemy also continued after a cut-over aborted the transaction inside the nested block. A deadlock in MySQL probably does the same; that was not run.

**Test.** `RelaySessionTest.keepsLostTransactionPendingAfterFailedSavepoint`. It replaces a case that required the second `SAVEPOINT` to succeed; no second model has reviewed that.
