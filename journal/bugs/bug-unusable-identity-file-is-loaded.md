# A node loaded the identity file of another process

**Found.** A model that tested rollouts and the operator's commands copied a replica's identity file over the primary's. The
primary loaded it, routers could no longer connect, and `status` reported no problem.

**Cause.** A reload checked only the validity period and the issuer.

**Fix.** A reload also ignores a certificate with another common name, with another private key, or without the hosts that the
process listens on. A process does not start with one of the first two. The hosts are not checked at the start, so that a process
that was moved can start before its rotation. `add-authority` and `remove-old-authorities` now also list `ca.jks`, which they
change and Java clients need.

**Test.** `CredentialsTest.keepsContextWhenNewIdentityHasAnotherProcessKeyOrHost`, which failed with the checks of the reload
removed.
