# A wrong `generation` on one replica kept the group down after that replica had stopped

**Found by** a model that tested the recovery fixes (`one-wrong-file-stops-group`). In 0.3.0 it needs a group that has been recovered or restored.

**Symptom.** Four nodes with the right file refused writes, and no message said whose file named the generation.

**Cause.** `ServingPolicy` kept each node's last report forever. Generation notices made groups that were never recovered read those reports too.

**Fix.** A report expires after 10 unanswered polls if its node holds the same data, and no node was ever seen with the data that its file names. The refusal and `status` name the nodes with that file.

**Rejected.** Expiring every report: an outage of a real successor would return the replaced majority to service. An empty node with a later file is the result of a recovery's steps, so its report stays too.

**Cost.** A replaced majority whose only evidence was one member's current file serves again if that member stops and the others keep outdated files. The manual states this case.

**Limit.** A router still keeps a stopped node's report, as in 0.3.0, until that node returns or the router restarts.

**Tests.** `ServingPolicyTest`: `forgetsGenerationWithoutDataOnceItsMemberIsUnreachable`, `remembersGenerationWhoseDataWasReported`, `remembersGenerationOfUnreachableEmptyNode`.
