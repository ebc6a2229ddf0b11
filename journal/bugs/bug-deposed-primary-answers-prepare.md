# A deposed primary answered a preparation from its old catalog

**Found by** a model that tested replication and storage.

**Symptom.** After its successor had acknowledged DDL, an isolated primary answered `COM_STMT_PREPARE` with 1146, 1054 or the old columns, and `USE` with 1049.

**Cause.** Both read the node's epoch without confirming it.

**Fix.** The preparation of a statement on a table is confirmed like a query, and `USE` confirms before it reports a missing database.
Confirming only failed preparations was tried first; it still described the old columns of `SELECT *`.

The confirmation deadlocked the warm-up, which waited for a preparation on the thread that had to confirm it, so no node exited after SIGTERM. A model that
tested the change found that, and `WarmUpTest` hung. The warm-up now runs its queued tasks while it waits.

**Cost.** One confirmation round for each preparation on a primary.

**Test.** `ReadRefusalTest.refusesPreparationOnIsolatedPrimary`, which fails at 6b45cd6.
