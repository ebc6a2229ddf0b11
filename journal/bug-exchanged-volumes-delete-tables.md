# Correcting exchanged volumes deletes the only copy of a group's tables

**Found by** a model that tested the fix for [foreign tables](bug-foreign-tables-are-served.md), of which it is a regression. **Open.**

**Symptom.** Two sole members started once with their `tables/` links exchanged, and then with the right ones. No file held an acknowledged row any more.

**Cause.** Tables with another storage id count as damaged. The first start quarantines them, and the second replaces that quarantine.

**Failed attempt.** A node refused to start if the ids differed. The tester's script passed, but `FaultBenchIT` failed at `old_tables_in_majority`: a node gets a new id with an empty disk, and so refused its own earlier tables.
That was undone. An id that is derived from the group and the node, with the same refusal, is left to try.

**Test.** `NodeStorageTest.keepsTablesThatWereExchangedForOneStart` is the expected failure.
