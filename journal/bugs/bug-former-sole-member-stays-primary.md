# The sole member of an earlier recovery stayed a second primary

**Found by** a model that tested the operator's tools. **Fixed.** [The cluster file now names the generation](../group-generations.md), which has replaced the ranking and the tests below.

**Symptom.** A group was recovered from n1, which failed before `node add`. It was recovered again from n2, or restored there. When n1 started again, it accepted
writes. A new router sometimes chose it, which lost acknowledged writes. After two recoveries `status` showed only n1, and advised emptying the current nodes.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Two recoveries of one group took the same epoch range. | A recovery takes its range from the clock, as a restore does. Both wait for the next second, because a script can run two in one. |
| A router adopted the membership of the first reply, and stopped watching the other nodes. | It keeps watching the cluster file's nodes, waits for their first replies, and follows a primary of a higher range, with [exceptions for a sole member](bug-abandoned-recovery-captures-routers.md). It then forgets the replaced group's log index. |
| A node retired only at a message of one of its members, and a group of one has none. | `SuccessorMonitor` reads the status of the cluster file's nodes, first before the SQL listener opens. The node retires at a working primary of another identity that [outranks its own](bug-abandoned-recovery-captures-routers.md). |
| `ClusterClient` kept a primary for as long as it was writable. | Each `readGroup` updates that primary. |
| `status` and `node add` advised emptying nodes without looking at them. | They name a node that serves another identity, and ask for a comparison. Stale members alone produce no such advice. |

**Cost.** A recovered group's epochs have 14 digits. With silent hosts in the cluster file, the start of a recovered node takes up to 5 s longer, and a router's first
login to a recovered or restored group up to 3 s. No format or message changes.

**What stayed open until then.**

- A sole member cannot retire for a group that it does not reach. That is the limit of every recovery: an old majority that is cut off accepts writes, and a sole member is a majority.
  If it takes a write while the current sole member is stopped, it cannot be told from a recovery with which the operator has continued, and the other one retires when it starts.
- Two recoveries that never met share nothing that orders them but their clocks. The clocks decide if both or neither are in use.

**Rejected by reasoning.** Waiting at each start until every node of the cluster file has answered would close the first case. But a recovery means that those hosts are lost, so every restart
of the survivor would stop the group until an operator acts. Retiring at any higher range: one old node with a wrong clock would displace the current group.
Peer probes to non-members: a probe can retire its recipient.

A special case for two groups that have both taken writes was rejected too. Their histories cannot be merged, so each lacks acknowledged writes whatever the nodes do.
Today one retires, keeps its data, and is a critical problem in `status` while it runs.

| Alternative | Fault |
|---|---|
| Neither retires | Running routers keep one group and new ones choose the other, so the loss grows until an operator acts. |
| Both stop | An ordinary second recovery has that history too, so the boot of a lost host would stop a group in use. |
| Both stop only if the earlier one was written after the later one began | That is also the history of an operator who tried the later one, and returned to the earlier one. |

**Tests.** `RepeatedRecoveryIT`, `RetirementScenarioTest`, `MembershipScenarioTest.recoversIntoHigherEpochRangeThanEarlierSuccessor`, `GroupStateTest.ignoresLogIndexOfReplacedGroup`
and `GroupReportTest.advisesNoEmptyNodesIfEveryMemberIsStale`. The expected failures are in `MembershipScenarioTest` and `RepeatedRecoveryIT`.
