# An unreachable old majority still accepts writes after `group recover`

**Found by** a model that compared the documents with the requirements. **No fix is possible.** This is an argument, not a test result.

Let A, B and C of five nodes be running, and cut off from D, E and the operator. Compare two executions:

1. Nobody does anything. A, B and C are a reachable majority, so they must accept writes (P1, P5).
2. The operator runs `group recover --from D`.

A, B and C receive the same messages in both, so they accept writes in both. Only the recovery could yield, and D cannot tell
three unreachable nodes from three destroyed ones, which is the case that the command exists for.

| Alternative | Why it does not help |
|---|---|
| A lease that the recovery waits out | The old majority renews it among itself. |
| A lease from a coordinator | Writes would stop without a coordinator, and safety would depend on clocks. |
| Fencing in the routers | Direct clients, and routers on the old majority's side, never learn of it. |

What can be done is done: the command needs `--accept-data-loss`, it is refused while the node reaches a majority, and an old member retires
at its first contact with the recovered group (`MembershipScenarioTest`, `GroupRecoveryIT`). Stopping the lost nodes is step 1 of the procedure.
