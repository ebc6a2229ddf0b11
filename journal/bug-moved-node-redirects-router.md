# A node that moved to another group redirected routers and commands

**Found by** a model that tested how routers and commands find a group's members.

**Symptom.** Node g1-n5 was removed from g1, emptied and added to g2. A router with the previous cluster file then answered `admin@g1` from g2, and wrote there.
`status g1` and `backup create g1` used g2 too. With the new file, a g1-n5 that had kept its data led clients of g2 to g1.

**Cause.** Routers and commands adopt the membership with the highest epoch or log index that any listed node reports, without asking which group it is.

**Fix.** `GroupConfig.findOtherGroup`: a report is ignored if the cluster file lists a majority of its members under one other group. Members that are already known do not count,
so a running router follows any sequence of changes. It needs no new message, and so also covers nodes of earlier releases, and their [exchanged directories](bug-foreign-directory-is-accepted.md).

**Rejected by reasoning.** The group name in the node's status comes from its own file. It is wrong for a node that has kept its data, and routers do not receive it.

**Cost.** After most members of a group have come from one other group under their old names, a starting router or command needs the new file.

**Limit.** The file detects nothing if it lists at most half of the other group's members under that group, as for a group of one that has gained the moved node.

**Tests.** `MovedNodeIT`, which fails without the fix, and `GroupConfigTest`.
