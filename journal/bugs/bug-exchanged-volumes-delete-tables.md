# Correcting exchanged volumes deleted the only copy of a group's tables

**Found by** a model that tested the fix for [foreign tables](bug-foreign-tables-are-served.md), of which it is a regression.

**Symptom.** Two sole members started once with their `tables/` links exchanged, and then with the right ones. No file held an acknowledged row any more.

**Cause.** Tables with another storage id count as damaged. The first start quarantines them, and the second replaces that quarantine.

**Failed attempt.** A node refused to start if the ids differed. The tester's script passed, but `FaultBenchIT` failed at `old_tables_in_majority`: a node gets a new id with an empty disk, and so refused its own earlier tables.
That was undone.

**Rejected by reasoning.** An id of the node alone: after a restore, the node would serve its tables from before the restore.

**Fix.** The id has the node, the cluster and a random part. A different node or cluster refuses the start before any file changes. A different random part still rebuilds the tables,
but quarantines them under their id. That closes a second way to the same loss: one start with the log volume unmounted quarantines the tables, and the log's return replaced that copy.

**Cost.** A node with another's volume stays down until an operator corrects it. Tables under a storage id stay in `quarantine/` until they are deleted.

**Tests.** `NodeStorageTest.keepsTablesThatWereExchangedForOneStart` and `keepsQuarantinedTablesWhenTheirLogReturns`, which fail without the fix.
