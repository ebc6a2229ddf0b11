# A direct connection got error 1290 after its implicit commit

**Found by** a model that tested the core, as a lead, and reproduced by the model that fixed it.

**Symptom.** In `BEGIN; UPDATE; LOCK TABLES`, the last statement waited for a lock while the primary lost its majority. It got 1290, and the `UPDATE`
was committed. The same error also comes before the commit, so a client that repeats the transaction applies it twice.

**Cause.** [The fix for routed sessions](bug-committed-transaction-reported-rolled-back.md) is in `RelaySession`, which a direct connection does not use.

**Fix.** Without a router, a refusal that follows the implicit commit of a transaction with row locks becomes error 1180, whose message says that the commit succeeded.

**Test.** `ImplicitCommitRefusalTest`, which got 1290 for four statements without the fix.
