# Repairing a damaged table file

**Problem.** A read of a damaged block returned an error, and nothing more happened until a compaction reached that block.

| Option | Verdict |
|---|---|
| Stop the node and rebuild at the next start, as after a failure of apply | Not built. It needs a supervisor and makes the node stale. If all nodes had the same damage, as from a bug in the table file writer, one client that retries a read would leave no majority. |
| Install a peer's snapshot in the running node | Chosen. The log and the vote stay, and the old tables stay until the copy is verified. |

A snapshot must not lower the applied index, so apply pauses during the transfer, and a primary first switches over. The node
remains eligible as a last resort; a promotion cancels the repair. `damageFoundByReadIsRepairedFromPeersWithoutRestart` covers
a replica and a primary.

A checkpoint for a peer outlives its transfer by 15 minutes. It was withheld while its source was damaged, and served again after the repair. A node now
deletes its checkpoints before it replaces its tables.

Asking the peers whether one is repairing was not enough after a failover: two nodes with the leases of two primaries could both ask before either
started. A node now reports a repair before it asks (`RepairArbiterTest`).
