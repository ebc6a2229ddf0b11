# The loss of its source stopped a group whose second recovery was interrupted

**Found by** a model that tested [the repetition of an interrupted recovery](bug-interrupted-recovery-beside-empty-nodes.md), whose limit this was.

**Symptom.** All five nodes had the recovered data and acknowledged writes. Once the source stopped, the other four refused requests. `status` advised `group recover`, which was refused, because they were a majority.

**Cause.** Only the source stored the new counter. The others had joined on its report, and then fell back to their files, which named the previous generation.

**Fix.** A node that joins a generation which its file lacks stores it as the source does. A stored generation no longer counts after a move to another group, where it would have passed for a rename.

**Cost.** `status` no longer warns of the outdated file of such a node, which does not depend on it.

**Ran without a find:** a repetition from another node after a switchover, one with an outdated file beside a healthy group, and one just after another loss of the majority.

**Tests.** `RecoverySourceIT.continuesInterruptedSecondRecoveryWithoutItsSource`, `ServingPolicyTest.takesNoUnrecordedGenerationIntoAnotherGroup`.
