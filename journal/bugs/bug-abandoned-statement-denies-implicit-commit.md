# Error 1317, "had no effect", followed a committed transaction

**Found.** A model that checked client histories suspected it from the code. It was shown with a real listener and a scripted router.

**Symptom.** `BEGIN; UPDATE; LOCK TABLES` committed the update, and the router then gave up on the last statement because its nodes
had failed. The client got 1317 on an open connection, and could repeat the transaction.

**Cause.** The lookup found the implicit commit, but only a result of the statement itself changed the answer.

**Fix.** The node ends the session, so the router reports 1180.

**Test.** `RelaySessionTest.endsSessionInsteadOfDenyingImplicitCommitOfAbandonedStatement` failed without the fix.
