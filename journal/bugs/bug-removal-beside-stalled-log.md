# `node remove` beside two stalled logs stopped the group

**Found by** a model that tested the core.

**Symptom.** While the log fsyncs of two replicas hung, the removal of a healthy one was accepted, and the group had no primary until the disks returned. 6b45cd6 has it too.
Beside two replicas whose table reads hung, `drain` of a third was accepted, although only two nodes then served.

**Cause.** `MembershipChanger` counted a replica with a stalled log toward the new majority, because it answers heartbeats. `GroupView` counted one with stalled tables as serving,
because only an alert showed the fault.

**Fix.** The primary refuses a change whose majority needs a replica that reports itself unable to serve, and has made no committed entry durable for the stall timeout of 4 s.
The stalled nodes themselves can be removed. The status has `tables_stalled`, and such a node counts neither for `drain` nor as the target of a primary's move.
It still counts in `failures_tolerated`, because it acknowledges writes: with two such replicas and the two others killed, writes continued for the 15 s of the test.

**Cost.** One status field, which earlier releases ignore and do not report. No peer message changes. A hang is noticed 4 s after the next log entry; a change before that
is accepted, as it is just before any other failure.

**Tests.** `DiskFaultScenarioTest.refusesRemovalWhoseMajorityNeedsStalledLog` failed without the fix. `removesNodesWithStalledLogs` and
`GroupReportTest.excludesNodeWithStalledTablesFromAvailability` cover the rest. On five processes with hung disks, both commands now exit with 3.
