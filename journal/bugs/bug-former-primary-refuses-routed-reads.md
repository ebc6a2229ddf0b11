# Reads at the read address got error 1290 after a switchover

**Found by** a model that tested the core, in its record of requests and then with a script: 17 errors in 3 switchovers. 6b45cd6 has it too.

**Symptom.** A switchover directly followed a write whose apply took over 1 s. `SELECT` at a router's read address failed with "Node is read-only".

**Cause.** A former primary delays reads until it has applied the writes that it acknowledged early. One second after the step-down it abandons those commits,
and then refused reads with the error of a write. It still counted as readable, so `RelaySession` passed the error on as that of a write.

**Fix.** The visibility barrier fails with its own message, and with the commit's error as its cause. `RelaySession` answers that with a refusal, so the router uses another node.
Testing the node's state instead would miss an apply that ends between the error and the reply. No message format changes.

**Cost.** None. A direct client of that node gets error 1290 until the apply ends, as before.

**Tests.** `RelaySessionTest.refusesReadSessionOnFormerPrimaryWithUnappliedWrites` and `CommitRepliesTest.failsVisibilityBarrierWithTheErrorOfAnAbandonedCommitAsCause`.
Both fail without the fix. The script got 46 errors before it and none after it.
