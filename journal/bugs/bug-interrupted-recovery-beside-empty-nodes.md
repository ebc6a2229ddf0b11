# An interrupted recovery could not be completed once the empty nodes had joined

**Found by** a model that tested the recovery fixes (`interrupted-recovery-beside-empty-nodes`).

**Symptom.** The repeated command was refused, so the file kept the earlier generation. When the source later lost its disk, four intact nodes refused all requests.

**Cause.** The command recognized its earlier attempt only while the source was the primary and the only voter. Empty nodes that already run join within seconds.

**Fix.** It records the generation whenever the source follows a primary of a recovery that a node names and the file lacks. Without a primary, it is a new recovery as before.
The repetition refers to `status` for the remaining steps: my first version still told the operator to empty the nodes that had joined.

Until the files named the generation, [only the source stored its counter](bug-joined-nodes-forget-generation.md).

**Test.** `RecoverySourceIT.completesInterruptedRecoveryAfterOtherNodesHaveJoined`.
