# A recovered or restored group waits for a majority

**Problem.** `group recover` and `backup restore` made one node the only member, which acknowledged writes on one disk until an operator ran `node add`.
That breaks P1 for a group whose file lists five nodes. A backup of one group was also restored into another without a word.

## Where the wait is recorded

| Option | Result |
|---|---|
| The command adds the nodes and waits | Rejected. A restore runs before any node does, and a killed command or a restart would end the protection. |
| A record in the tables, and a task on the primary that calls `node add` | Rejected. It is written after the identity changes, so a crash between the two leaves a writable sole member, and `node remove` and `node replace` would each need a second implementation. |
| All nodes are voters from the start | Impossible. Empty voters are stale, and their readmission needs a commit. |
| **The other nodes are *pending* members of the first membership** | Chosen. It is atomic with the recovery, survives restarts and promotions, runs in the simulator, and the existing commands change it. |

## When writes begin

My first guess was to allow writes once three of five nodes are voters. A commit then needs only two, and the loss of those two leaves a reachable majority
of the file without the write. So once a majority of all members has caught up, every pending member gets a vote, one entry each and the absent ones last.
An absent voter is the same as one with an erased disk. One entry for all votes would be unsafe: the majorities of one voter and of five do not intersect.

A node that is added meanwhile is pending too. Otherwise replacing all pending members would open the group with one copy.

## What is refused

The primary keeps its role, because an operator wants to read restored data, back it up and change members. Holding it in the role `STARTING` would have been
less code, but routers would have answered every request with "no primary". `CommitPipeline` refuses all entries except checks and the group version.

That breaks the rule that a refused entry ends its epoch, on which transactions and imports rely: entry k could be refused and entry k+1 accepted. Starting a new
epoch at the last vote would restore the rule, but closes connections just when `node add` returns. Instead, transactions, migration drivers and imports ask for
`getUnrestrictedEpoch` before their first entry. The wait can end within an epoch but never begin, so one check suffices.

## Other decisions

- A survivor with former data does not join by itself. It may hold the only copy of a write that the recovery lost.
- `--single-copy` is the former behavior as a whole, so it needs no state.
- A restore compares the group name and the cluster id, and not the group id, which every recovery changes.
- A node of 0.2.0 cannot decode a pending member. It could not join before either, because the sole member raised the group version at once.

**Limit.** The votes take four commits. If the second voter is lost for good between the first two, the group needs another recovery.

**Tests.** `PendingMemberScenarioTest`; five of its seven scenarios failed while the simulated pipeline did not see the membership. `GroupRecoveryIT`, `BackupIT` and
`GroupRepairIT` wrote on one copy; they now expect the refusal, and write after the nodes have joined. `RepeatedRecoveryIT` passes `--single-copy`.
`MessageCodecTest` uses membership version 3 as the unsupported one.

## Rules and constants at commit 76fbdddb

The new node may keep the old name at new addresses. The old process must then be stopped first, and the group has
four voters until the new node has caught up. If the old process starts again, the members tell it from the new node by its
peer address and treat it as removed.

The replicated membership overrides the cluster file: running nodes, routers and commands follow it. Distribute the
new file anyway, because a starting router or command needs one listed member that answers.
To move a node to another group, remove it, empty its data directory, edit the file and add it. With its former data it serves neither group.

`quorate node add NODE...` and `quorate node remove NODE` do the two halves separately. A change that would leave no
reachable majority of verified nodes is refused. So is one whose majority would need a node that awaits a snapshot, a node whose log fsync has hung for 4 s or, while the group
has a majority with disk space, a full node. A group has at most 16 members.

Recovery rebuilds the group from the data of one running node. **It loses every acknowledged write that this node has
not received**, and keeps the unacknowledged ones that it has. It is refused while the node can reach a majority of nodes that
are not stale; if some of those have rebooted, `trust-disk` ends the outage without a loss.
Nodes that have lost their tables count toward that majority. If no other node can be promoted, `quorate status` names them: stop them first.
It is also refused on a node that could not become the primary, such as a quarantined one.
A left-out node must first finish its build, for which it needs disk space but no other node.

| Situation | Result |
|---|---|
| No primary with a majority, no confirmed node, or an index that disagrees with its rows | Refused with exit code 3. `--allow-unconfirmed` copies the data as it is. |
| The source has a corrupt file | It is quarantined, and another node is copied unless `--from` is given. |
| The second check finds a fault on the source | The copy is discarded, and another node is copied unless `--from` is given. |
| The second check cannot compare the source, in up to three passes | Exit code 3, unless `--allow-unconfirmed` is given. The directory holds a usable backup with `confirmed=false`; run the command again to replace it with a confirmed one. |
| The source restarts or is unreachable | The command waits up to five minutes and continues; after that it tries another node. |
| The command fails or is killed | Run it again with the same directory. It keeps the copied files that the source still uses. |
