# A node with an old or empty disk served the copy that a repair had rejected

**Found by** a model that tested the operator's tools (`operator/harness/run_repair`, seed 6), once, with a node that was erased during `group repair`.

**Symptom.** A node that returned with a disk from before the repair served the rejected rows until the next check reached them. An erased one did so if the whole log remained, and gave another copy than the chosen one.

**Cause.** The log records which nodes a pass has compared by their names. The node replayed that entry, and took it for its own.

**Fix.** `ComparisonRecord` keeps the index at which the present tables last gave a digest or came from a snapshot. A node that applies an entry which counts it as compared, and has no such index since the choice,
acts as after another program's change: it serves after another pass. No message or entry has changed.

**Rejected.** A storage id in the entry: an old disk has the same one.

**Cost.** One more pass for such a node, also if it restarts between its last digest and that entry, or is upgraded during a repair.
My first version could so suspend the chosen node, which may be the only candidate. Its tables now count if they have applied the choice at its start.

**Limit.** A member with a new name that replays the whole log gets the copy that the log gives, until a check compares it.

**Tests.** `MissedRepairIT`, `ComparisonRecordTest`.
