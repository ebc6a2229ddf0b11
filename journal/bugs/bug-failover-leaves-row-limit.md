# After a failover, a pooled connection truncated every result

**Found by** a model that tested the clients. 6b45cd6 has it too.

**Symptom.** After a failover in a transaction that had used `setMaxRows(1)`, all later queries of the Connector/J connection returned at most one row.

**Cause.** The driver's `SET SQL_SELECT_LIMIT=DEFAULT` was the first statement after the loss, so it got error 1213 and had no effect. The driver records the value before it sends it, and never repeats it.

**Fix.** `USE`, and a `SET` that does not assign `autocommit`, run and leave the loss pending, as they already did after a cut-over. The next other statement gets 1213.

**Cost.** The error comes one statement later.

**Test.** `LostTransactionCleanupTest.changesSessionAndKeepsLossPending`, which failed without the fix.
