# Nodes served the rejected copy during `group repair`

**Found by** a model that [reviewed the promises of 0.2.0](../checks/test-change-review-0.2.0.md).

**Symptom.** Only nodes that agree with the chosen one should serve. Every other node served, and could be the primary, until the pass reached its
difference. A node that the pass missed did so until a majority was compared.

**Cause.** No release suspended nodes at the start of a repair. [An earlier fix](bug-repair-leaves-no-promotable-node.md) also delayed the suspension
of missed nodes, so that a failover always had a candidate, and weakened the manual.

**Fix.** A node is suspended from the log entry of the choice until a pass has covered it.

- The former primary keeps its role, [without clients](bug-former-primary-serves-rejected-copy.md), until it has promoted the chosen node, and the command waits for that. Stepping down at once could leave a
  quarantined source without the commit index that releases it.
- From group version 3, the primary also sends its applied index to each uncompared node, then and every second, so one whose apply lags refuses reads at once.
  The command repeats that for up to 8 s, until every reachable node has confirmed it.
- A member without a vote is refused as the source, because it cannot be the primary. It has its vote once `node add` ends.

**Cost.** For one pass there are no reads from replicas, and no automatic failover. Both cannot be kept with the promise: before its comparison, nothing
tells a node with the chosen copy from one without. `status` names the command that chooses another node, which works without a primary.

**Limit.** A replica that is cut off receives the same messages with and without a repair, so it serves the state before the choice for its usual 30 s.
Delaying the command for that long would change no answer.

**Tests.** `GroupRepairIT.servesOnlyTheChosenCopyOnceTheCommandHasReturned` and `promotesNoUncomparedNodeUntilItIsChosen` failed without the fix. The second replaces
`failsOverFromTheSourceAfterAPassThatMissedEveryOtherNode`, which required the promotion of an uncompared node. It has the same fault and the same final assertions.
