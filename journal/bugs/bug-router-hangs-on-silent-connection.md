# A routed request waited without a limit on a silent connection

**Found by** a model that tested the core.

**Symptom.** The packets of a router's established connections to the primary were dropped, as by a firewall that has forgotten them. New sessions worked, and existing ones got no answer.

**Cause.** Only a stream's first reply had a timeout. The router's watcher reconnected, so the node never counted as lost, and TCP gives up after about 15 minutes.

**Fix.** The connection has TCP keepalive and `TCP_USER_TIMEOUT` of 10 s. Its sessions then continue as after a reset. A ping in the protocol was rejected: earlier releases would not answer it,
and it would end the transactions of a process that only pauses. Peer connections already close when they are silent, and the importer and the coordinator have timeouts.

**Cost.** A partition of over 10 s between a router and the primary rolls back that router's open transactions.

**Limits.** A proxy that acknowledges packets and forwards nothing is not detected. Without Netty's epoll transport, only an idle connection is.

**Test.** `RouterConnectionResetIT.replacesSilentConnectionAndReleasesLocksOfItsClosedSession`.
