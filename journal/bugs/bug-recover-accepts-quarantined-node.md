# group recover accepted a node that could not become the primary

**Found by** a model that tested the operator's tools.

**Symptom.** Recovery from a quarantined node left a group of one without a primary, and retired the intact survivor.

**Cause.** `GroupRecovery` changed the identity without asking whether the node can be nominated.

**Fix.** It refuses, and changes nothing, while the node is quarantined, has a full or stalled disk, or awaits a build.

**Test.** `MembershipScenarioTest.refusesRecoveryFromNodeThatCannotBePrimary`, which fails without the check.
