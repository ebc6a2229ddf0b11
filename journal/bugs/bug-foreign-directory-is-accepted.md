# A node started with another node's data directory

**Found by** a model that tested the fix for [exchanged volumes](bug-exchanged-volumes-delete-tables.md).

**Symptom.** Three ways, each after one wrong mount:

| Mount | Result |
|---|---|
| The whole directories of a replica of g1 and one of g2 were exchanged | Routers and commands took g2's members for g1's. Writes for g1 were acknowledged by g2. |
| A replica of g1 got a directory of a restored g2 | Its higher epochs retired the nodes of g1, which stayed without a primary after the mount was corrected. |
| A node with an empty log got the tables of a stopped node | It quarantined them and wrote its own id, so their owner refused to start. |

**Cause.** The storage ids of `log/` and `tables/` were compared only with each other, and never with the node that opens them.

**Fix.** Both must name this node and cluster. Otherwise the node refuses to start before any file changes.

**Rejected by reasoning.** The group's name in the id: every node would refuse its own data after a group is renamed in the cluster file.

**Cost.** A directory that is handed to a node of another name, or kept under credentials with a new `cluster-id`, needs its id files deleted. The error says so.
Three reproductions of extra rows copy one node's tables to the others, so their setup must now omit the id file.

**Limit.** A directory that only an earlier release has used has no id. The first node of this release that opens it becomes its owner, also if that is the wrong one.

**Test.** `NodeStorageTest.refusesDirectoryOfOtherOwner`, which fails without the fix.
