# Restarted replicas missed a step of a check

**Found by** a model that tested changed tables.

**Symptom.** After two replicas restarted, a node that a tool had changed got `no_majority` and refused reads until `group repair`, although four intact voters ran.

**Cause.** `PeerService` keeps a channel to each peer, and replaced it only after a request had failed. So the first request after a peer's restart got no response.
That affected digests, the damage status, repair leases and the start of a repair.

**Fix.** `PeerService` replaces a channel that has failed before it sends a request. No request is repeated, so a hung peer costs one timeout as before.

**Limit.** Two replicas that are down or over 2 s behind at the changed node's first comparison [still cause `no_majority`](bug-snapshot-settles-no-majority.md).

**Test.** `PeerServiceTest.reachesRestartedPeerWithFirstRequest`.
