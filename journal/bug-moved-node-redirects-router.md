# A node that moved to another group redirected routers and commands

**Found by** a model that tested how routers and commands find a group's members.

**Symptom.** Node g1-n5 was removed from g1, emptied and added to g2. A router with the previous cluster file then answered `admin@g1` from g2, and wrote there.
`status g1` and `backup create g1` used g2 too. With the new file, a g1-n5 that had kept its data led clients of g2 to g1.

**Cause.** Routers and commands adopt the membership with the highest epoch or log index that any listed node reports, without asking which group it is.

**Fix.** `GroupConfig.findOtherGroup`: a report is ignored if the cluster file lists a majority of its members under one other group. Members that are already known do not count,
so a running router follows any sequence of changes. It needs no new message, and so also covers nodes of earlier releases, and their [exchanged directories](bug-foreign-directory-is-accepted.md).

A model that tested this fix moved a node to a group that the file did not list. Commands therefore also ignore a node whose status names another group.
That name comes from the node's own file, so it does not suffice for a node that has kept its data.

**Cost.** After most members of a group have come from one other group under their old names, a starting router or command needs the new file.
A file that lists most of a group's members under another group before they have moved hides that group too; the router logs it.

**Open for routers.** The file detects nothing if it lists at most half of the other group's members under that group, as for a new group, or a group of one that has gained the moved node.
Such a report cannot be told from that of a group whose other members were replaced. A fix needs the group name in the node's message to routers, and was not tried.

**Tests.** `MovedNodeIT`, which fails without the fix, and `GroupConfigTest`. The router's assertion in `followsNoMembershipOfUnlistedGroup` is an expected failure, as is `acceptsMembersThatFileListsInAnotherGroupBeforeTheirMove`.
