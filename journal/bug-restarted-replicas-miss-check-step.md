# Restarted replicas miss a step of a check

**Found by** a model that tested changed tables. **Open, without a test.**

**Symptom.** After two replicas restarted, a node that a tool had changed got `no_majority` and refused reads, although four intact voters ran. Seen once. `ExternalChangeIT` can time out in the same way.

**Cause.** From reading, `PeerService` reuses a dead channel, and `CheckStep.fetchDigests` does not retry.

**Untried fix.** Replace a failed channel before its use.
