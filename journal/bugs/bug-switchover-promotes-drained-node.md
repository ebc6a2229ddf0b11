# `switchover` without `--to` promoted a drained node

**Found.** A model that tested rollouts and the operator's commands drained a replica and ran `switchover`. The drained replica
became primary, so stopping its host would have caused a failover.

**Cause.** The primary chose the target, and drain markers are local files that the replication protocol does not carry.

**Fix.** If a replica is drained, `switchover` and the removal of a primary name the undrained replicas, the most current first,
until one is accepted. An explicit `--to` is still obeyed. Promotions that nodes start themselves, at a failure, a stop or a
cut-over, can still choose a drained node; a coordinator, or a repeated `drain`, then moves the primary.

**Test.** `OperatorCommandsIT.switchesOverOnlyToUndrainedReplicas`, which failed with the earlier command.
