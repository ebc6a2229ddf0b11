# A repair from a node that could not be promoted stopped the group

**Found by** a model that tested the fixes of `group repair` and of externally changed tables.

**Symptom.** With a full disk on the source, the command exited with 4 and no node served. With a primary of 6b45cd6, it exited with 0 and promoted no node.

**Cause.** The choice [suspends every other node](bug-uncompared-node-serves-during-repair.md), and was committed before the promotion was tried. Only a new primary tried it.

**Fix.** The command promotes a source that is in service before the choice, which works with every release, and exits with 3 if that fails for 15 s.
A suspended source cannot be promoted first. It reports its readiness apart from the suspension, and the primary refuses it before the commit.
The command also promotes the source after the choice if the primary has not.

**Cost.** The peers' repair status has a new optional field. A suspended source of an earlier release lacks it, and can still cause exit code 4.

**Test.** `RepairSourceIT.refusesASourceThatCannotBePromoted`, with delayed apply as the obstacle.
