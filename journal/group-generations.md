# The cluster file names a group's generation

**Problem.** Two recoveries or restores of one group could both take writes, or the wrong one retired
([sole member](bugs/bug-former-sole-member-stays-primary.md), [abandoned recovery](bugs/bug-abandoned-recovery-captures-routers.md),
[restore by an earlier release](bugs/bug-earlier-release-restore-ranks-lower.md)). Nodes ranked them by clocks, sizes and signs of use, and five rounds of
fixes each found a history that the ranking got wrong. The missing fact was the operator's choice, which nothing recorded.

**Decision.** `group recover` and `backup restore` write `generation: NUMBER-GROUP_ID` into the cluster file. Each node reports the value of its own file.
`GenerationChoice` takes the highest number that it sees, for nodes, routers and commands alike. A node with other data is suspended: it has no role and sends
nothing, but changes nothing on disk.

| Option | Why not |
|---|---|
| The group id alone in the file | A host that was down keeps the old file, which names its own data. Two files then disagree, and nothing orders them. The number does, without a clock. |
| The starting group yields to the running one | The order of the boots would choose. It remains only for equal numbers, where it refuses and deletes nothing. |
| Retire durably on a mismatch with the file | One outdated file, distributed by mistake, would make a healthy group stale, and need a recovery. |
| Suspend only clients, and keep replicating | Two nodes with the current file would elect a third one with an outdated file. |
| Let a suspended node answer probes | The higher epochs of an abandoned restore would retire the original group, although every file names it. |
| Write the file before the recovery | A refused recovery would suspend the healthy group. The node instead treats its own recovery as the next number until a file catches up. |
| A confirmation command for a restarted sole member | It waits until a majority of the file's nodes has shown its file instead, which needs no operator on a local cluster. `group recover` is the confirmation otherwise. |

**Without a value in any file**, as 0.2.0 leaves it, only what the protocol enforces anyway decides: a successor replaces the original group and any group that
lists one of its nodes, and a group that has lost a majority of its members to another one cannot continue. Everything else is refused on both sides.
A stray node can thus stop a group that 0.2.0 has recovered, until one line is added to the file. That was rejected earlier, when no such line existed.

**Wrong guess.** The retirement by peer messages looked free of clocks, because a recovery from a member always has higher epochs. Since a successor lists all
of the file's nodes from the start, an abandoned one with a fast clock is such a member too. A node that knows a named generation therefore ignores those messages.

**The name.** Relay messages carry the group's name and id ([moved node](bugs/bug-moved-node-redirects-router.md)). The name is replicated together with the id,
because a backup can be restored under another name. A node that has moved reaches no primary and replays no log, so each node also keeps the name in a file
from its first contact with a primary. Flushing the record instead left a second after the creation of a group uncovered, in which `MovedNodeIT` once killed its node.

**Cost.** The primary of a recovered group, and its nodes without a primary, read the others' status twice a second. Such a node's start waits about 1 s for silent hosts.
0.2.0 refuses a file with the new key. A router closes the sessions of a replaced generation, and no longer needs a restart.

**Limit.** A replaced majority whose hosts all have outdated files, and that reaches no node with a newer one, [still takes writes](bugs/bug-old-majority-writes-after-recovery.md).
So does the first start of a `--single-copy` restore in that state.

**Tests.** `RepeatedRecoveryIT`, `GenerationChoiceTest`, `ServingPolicyTest`, `GenerationTrackerTest`, `RetirementScenarioTest` and `ClusterFileEditorTest`.

| Changed test | Reason |
|---|---|
| `UsageIT`, `ReportedIdentityTest`, `ReportedMembershipTest`, `GroupConfigTest` (deleted) | They tested the heuristics. Their histories are rows of `GenerationChoiceTest`, and cases of `MovedNodeIT`. |
| `RepeatedRecoveryIT` | It expected that use alone returns a group to an earlier recovery, and once that two stay writable. A return now needs `group recover` or an edit of the file. |
| `GroupRecoveryIT` | Old members are suspended instead of stale. They must now also refuse while the recovered node is stopped. |
| `RetirementScenarioTest` | The durable retirement on request is gone; it tests the suspension. |
| `MembershipScenarioTest` | Its expected failure asked for higher epochs despite a slow clock. Epochs no longer choose; see `keepsNamedIdentityBesideMemberWithHigherEpochs`. |
| `RollingUpgradeIT` | A later recovery by the previous release was dated by an event. Both generations are now refused until the file names one. |
| `GroupReportTest`, `GroupViewBuilder` | A node of another generation has no status in a view. |
| `RelaySessionTest`, `AuthenticatorTest`, `PasswordHashTest`, `SecretProtectionIT` | Only routers before 0.2.0 relayed `caching_sha2_password` proofs, or took no reports of activity. |

## Rules and constants at commit 76fbdddb

| Situation | Effect | Remedy |
|---|---|---|
| A node holds another generation | It refuses clients with error 1290, and keeps its data. | Move its data directory away. To return to that data instead, stop the current nodes and run `group recover --from` it. |
| Several generations are reachable, and no file names one, or two with the same counter are in use | Their nodes refuse clients. `quorate status` lists the group ids. | Set `generation` by hand, with a higher counter. |
| The only member of a group restarts, and its file lists other nodes | It serves once a majority of them has answered, because one may name a later generation. | Start them, remove them from the file, or run `group recover` again. |
| A router has sessions of a replaced generation | It closes them. | Clients connect again. |

A replaced majority that has only outdated files, and reaches no node with the current one, **still serves** direct clients, and routers that know no later generation.
Nodes of 0.2.0 report no generation to routers, so upgrade a node before you recover from it or restore to it.
