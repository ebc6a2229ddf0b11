# A node that missed its quarantine counted as repaired

**Found by** a model that read the code of `group repair`. It was not reproduced on processes: the node must fail within one step of the pass.

**Cause.** The primary tells a node of its difference in the last message of a step, once. A node that died between its digest and that message was
covered by the pass and undamaged after its restart. The repair took that for equality with the chosen copy, and ended.

**Fix.** A pass covers a differing node only if that node then reports its damage. Otherwise the repair waits for another pass.

**Cost.** One more round of status requests in each step that finds a difference.

**Test.** `PassProgressTest`, which fails with the exclusion disabled.
