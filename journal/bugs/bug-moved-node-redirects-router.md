# A node that moved to another group redirected routers and commands

**Found by** a model that tested how routers and commands find a group's members.

**Symptom.** Node g1-n5 was removed from g1, emptied and added to g2. A router with the previous cluster file then answered `admin@g1` from g2, and wrote there.
`status g1` and `backup create g1` used g2 too. With the new file, a g1-n5 that had kept its data led clients of g2 to g1.

**Cause.** Routers and commands adopt the membership with the highest epoch or log index that any listed node reports, without asking which group it is.

**First fix.** `GroupConfig.findOtherGroup`: a report is ignored if the cluster file lists a majority of its members under one other group. Members that are already known do not count,
so a running router follows any sequence of changes. It needs no new message, and so also covers nodes of earlier releases, and their [exchanged directories](bug-foreign-directory-is-accepted.md).

A model that tested this fix moved a node to a group that the file did not list. Commands therefore also ignore a node whose status names another group.
That name comes from the node's own file, so it does not suffice for a node that has kept its data.

**Cost.** After most members of a group have come from one other group under their old names, a starting router or command needs the new file.
A file that lists most of a group's members under another group before they have moved hides that group too; the router logs it.

**It stayed open for routers.** The file detects nothing if it lists at most half of the other group's members under that group, as for a new group, or a group of one that has gained the moved node.
Such a report cannot be told from that of a group whose other members were replaced. With a healthy former group, 11 of 20 router starts wrote to the other one.

**Fix.** `NodeState` and `Attach` [name the group and its id](../group-generations.md), a node refuses an attachment for another, and from group version 4 the name is
in the replicated state. The heuristic is deleted, and its cost with it. A node of 0.2.0 sends no name, so a router accepts it only as a member of what the upgraded nodes report.
Data that has never had a primary under this release has no name; if it moves, routers and commands see two generations and refuse.

**Tests.** `MovedNodeIT`, `GenerationTrackerTest` and `RelaySessionTest.refusesAttachmentForOtherGroupOrGeneration`.
