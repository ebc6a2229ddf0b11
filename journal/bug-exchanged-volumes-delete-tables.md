# Correcting exchanged volumes deleted the only copy of a group's tables

**Found by** a model that tested the fix for [foreign tables](bug-foreign-tables-are-served.md).

**Symptom.** Two sole members started once with their `tables/` links exchanged, and then with the right ones. No file held an acknowledged row any more.

**Cause.** Tables with another storage id counted as damaged. The first start quarantined them, and the second replaced that quarantine.

**Fix.** A node compares the ids before it opens or moves anything, and refuses to start if they differ.

**Cost.** A replica with foreign tables stays down until an operator corrects the mount or moves them away. So does a node that ran once with its `log/` volume unmounted, and then gets it back.

**Tests.** `NodeStorageTest.refusesDirectoryOfAnotherNode` and `keepsTablesOfAnotherNodeDespiteDamageMarker`, which fail without the fix.
