# A failover before RELEASE_LOCK left the named lock held

**Found by** a model that tested the clients. 6b45cd6 has it too.

**Symptom.** After `BEGIN; GET_LOCK; INSERT`, a failover and a retry of the transaction, no other connection could get the lock.

**Cause.** `SELECT RELEASE_LOCK` got the lost transaction's error 1213 and did not run, while the lock survived. The retry acquired it a second time and released it once.

**Fix.** A `DO`, or a `SELECT` without a table, that calls `RELEASE_LOCK` or `RELEASE_ALL_LOCKS` runs and leaves the loss pending, [as `SET` does](bug-failover-leaves-row-limit.md).

**Cost.** The error comes one statement later.

**Test.** `LostTransactionCleanupTest.changesSessionAndKeepsLossPending`, which failed without the fix.
