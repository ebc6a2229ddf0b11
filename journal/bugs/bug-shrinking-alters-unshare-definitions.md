# Changes that did not enlarge a table bypassed the budget for definitions

**Found by** a model that tested the fixes of [the memory of builds](../build-memory.md): `shrinking-alters-unshare-definitions`.

**Symptom.** 50 tables had equal definitions of 13 MB, and each dropped another column. At about the 40th, both replicas ran out of memory.

**Cause.** [The budget](bug-catalog-exhausts-heap.md) counts equal columns once, but checked only targets that are larger than their source. Any change ends the sharing.

**Fix.** `CatalogBudget.checkChange` compares the total before and after. Above the limit, it accepts only a change that does not raise the total. An overtaking change is checked for both layouts of the running build (found by reading; no test of its own).

**Cost.** A group at the limit gets error 1041 for `DROP COLUMN` on one of several equal tables, until a table is dropped or `node_memory` is raised.

**Test.** `CatalogBudgetTest.refusesAReductionThatEndsTheSharingOfColumnsBeyondTheLimit`.
