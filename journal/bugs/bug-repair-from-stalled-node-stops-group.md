# A repair from a quarantined node with a stalled fsync stopped the group

**Found by** a model that tested the fixes of `group repair`. It was a regression of [the suspension during a repair](bug-uncompared-node-serves-during-repair.md).

**Symptom.** The command exited with 4 instead of 3, and every node gave error 1290. After the stall, a second command completed the repair.

**Cause.** A quarantined source cannot be promoted before the choice, and its report of readiness covers only stalled reads and apply lag.

**Fix.** Before the choice, the primary commits the unchanged state of the check, and refuses the source unless it acknowledges that entry within 10 s.

**Cost.** One log entry. A source that fails after its acknowledgement, or stalls only on a disk without its log, is not detected: the group has no primary until it returns or another node is chosen.

**Test.** `RepairSourceIT.refusesAQuarantinedSourceWithAStalledDisk`, which was the expected failure.
