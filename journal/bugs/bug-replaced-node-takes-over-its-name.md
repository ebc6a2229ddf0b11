# The old process of a replacement under the same name counted as the member

**Found by** a model that tested the operator's tools, in two forms.

**Symptom.** A host that had been replaced under its name booted again. Its process took the member's peer connection, so three healthy nodes had no
primary. After `trust-disk`, or with two such hosts, the old processes completed a second majority in the same epoch, and an acknowledged write was lost.

**Cause.** Peers were known by the name in their certificate alone. Incarnations supersede only a verified node that has not been trusted by an operator.

**Fix.** Each side announces its peer address first, in the body of a ping, which earlier releases ignore. A connection is the member's if this node dialed
the member's address, or if it announces the same address as the process there. Any other process appears to the protocol under an alias that is no member:
its probes and fences are answered, its replies and requests for a log tail are dropped, and a primary tells it that it is removed. Its messages as a
primary are accepted, because a node that missed the replacement must be able to follow the new node. From group version 3, an accepted connection
without an announcement is not the member's, so an old host with an earlier release is excluded too.

Rejected: treating an unverified node with an older incarnation as stale. A second power loss during the readmission after a first one would leave no
sufficient set. Rejected too: refusing such connections, since a node with an outdated membership would never catch up from the new node.

A model that tested the fix resumed a frozen old process while the new node of its name was the primary. It kept serving reads, because only a primary reported
the removal and a process never connects to its own name. A replica now reports it in that case.

**Not covered.** An old disk that returns at the member's own address is a rollback, of which one at a time is tolerated.

**Test.** `SameNameTest`, which fails if every connection counts as the member's. `PeerFixture` now gives each network its own address.
