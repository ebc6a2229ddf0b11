# A removed account's write committed if its routed session held a named lock

**Found by** a model that tested clients.

**Symptom.** An `UPDATE` that waited for a row committed up to 2 s after `user remove` or `set-password` had returned.

**Cause.** A revocation closed only the session's stream. A node keeps a session with named locks for 2 s after that, for a router that reconnects.

**Fix.** A session whose account has changed ends at once.

**Test.** `AccessControlIT.cancelsWaitingWriteOfRemovedAccountThatHoldsNamedLock`.
