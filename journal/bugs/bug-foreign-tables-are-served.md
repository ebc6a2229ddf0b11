# A node served the tables of another group

**Found by** a model that ran the untried case of [silent damage](bug-silent-damage-is-served.md).

**Symptom.** A stopped replica of a group with 71 rows got other files, on three real processes:

| Files | Before the fix |
|---|---|
| `tables/` of another group, with a higher applied index | It served that group's 200 rows. |
| The same, with a lower applied index | It served 10 rows of that group and 60 of its own. |
| An older or newer `tables/` of another member | The right rows |
| The whole data directory of another group | Error 1290 |

**Cause.** Only `log/state` has the group id, and nothing associated the tables with that log.

**Fix.** Both directories hold an empty file with one name, which has the node's id and a random part. With another node's tables, the node [refuses to start](bug-exchanged-volumes-delete-tables.md).
With those of its own earlier disk, it moves them to `quarantine/`, keeps its vote and rebuilds them.

**Rejected by reasoning.**

| Design | Fault |
|---|---|
| The group id in the tables | A recovery changes it. After a downgrade, an earlier release would not update it, and the upgrade would discard the only copy. |
| A comparison, as after an open by another program | The node would apply its log to another catalog, and read the other group's record of completed passes. |

**Cost.** A copy of another member's tables is refused too, unless the operator deletes its id file.

**Limit.** A missing id detects nothing, so that old data opens. That covers tables which only an earlier release has used, and a copy of a `generation-*` directory alone.

**Test.** `NodeStorageTest.quarantinesTablesOfEarlierDisk`, which fails without the fix.
