# A repair from a quarantined node with a stalled fsync stops the group

**Found by** a model that tested the fixes of `group repair`. **Open; no fix was tried.**

**Symptom.** The command exits with 4 instead of 3, and every node gives error 1290. After the stall, a second command completes the repair.

**Cause.** A quarantined source cannot be promoted before the choice, and its report of readiness covers only stalled reads and apply lag. The primary could require that it acknowledges a new entry first.

It is a regression of [the suspension during a repair](bug-uncompared-node-serves-during-repair.md). That fix stays, because without it the group serves the rejected copy.

**Test.** `RepairSourceIT.refusesAQuarantinedSourceWithAStalledDisk` is the expected failure.
