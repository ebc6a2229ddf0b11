# A recovery from a retired survivor was refused until it restarted

**Found by** a model that tested membership changes and recoveries (`membership/return-to-retired-node-is-refused`).

**Symptom.** "The group has already been recovered", although the successor was stopped.

**Cause.** Nothing cleared the node's memory of its successor.

**Fix.** The refusal lasts only while the successor answers, and a recovery ends the retirement.

**Test.** `RetirementScenarioTest.recoversFromRetiredNodeOnceItsSuccessorHasStopped`.
