# `group repair` left no node that could be promoted

**Found by** a model that tested the fix of [the repair that skipped absent nodes](bug-repair-skips-absent-nodes.md), which caused it.

**Symptom.** Four of five identical nodes each missed a part of the repair's pass, and then the source died. The four refused reads and promotion.
`group repair` needed a primary, `group recover` a node in service, and no marker file could be deleted.

**Cause.** The repair listed every node that it had missed, however few remained, and only a primary could end a listing.

**Fix.** The first point broke a promise and was [reversed](bug-uncompared-node-serves-during-repair.md); the second now ends this outage.

- Missed nodes are suspended only once a majority of the voters is compared, so every failover can reach a compared node. Until then they request passes,
  and serve like any node at the start of a repair. The chosen node alone decides until a majority is known to hold its copy.
- The compared nodes can still all be quarantined or lost. Promoting an uncompared node by itself would overrule the operator, so the group waits, with an alert.
  `group repair --from NODE` now works without a primary: that node ignores its suspension until it is promoted and has committed the choice.
- `group recover` accepts a listed node while no majority responds.

The same review found four related faults:

| Fault | Now |
|---|---|
| A node that returned while others were still being repaired was not listed yet, and served the rejected copy | It is suspended, and requests a pass. |
| Listed nodes could be repaired only from the chosen node, even if it was down | Another compared node takes its place. |
| A source with a corrupt file quarantined itself although all other nodes were listed | Listed nodes do not count as intact, so it keeps serving. This has no test. |
| After a recovery from a listed node, its request for a pass kept the repair from ending | A stalled pass no longer delays that decision. The first version of this fix hung there. |

**Cost.** While fewer than a majority is compared, a missed node serves its copy until the next pass finds a difference. If the source is lost
then, nothing is compared, and only compared nodes give snapshots, until it returns or an operator chooses another.

**Tests.** Three cases of `GroupRepairIT`, and `ReferenceProgressTest`. Without the fix, the first found no primary, the second no waiting
repair in the status, and the third got a refusal of the recovery.
