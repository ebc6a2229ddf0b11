# A replica served old reads without a limit

**Found by** a model that ran the long copy, where a left-out replica returned rows that were 48 s old, and by a review of `node replace`:
a removed node that neither the command nor the primary reaches keeps answering. So did any isolated, paused or lagging replica.

**Cause.** `ReadGate` closed only at a start and after an absence. Once open, it ignored both silence and lag.

**Fix.** A replica serves reads for 30 s from the receipt of a commit index that it has applied. Each read checks that deadline, because the
replication thread of a resumed process may not have run yet. After 30 s without contact the node also needs a new read barrier,
as after a start: the appends in its socket buffers, and its own role as primary, may be as old as the pause.

While a majority answers that it has lost the primary, nothing commits, so its highest commit index counts as a current one. Reads therefore
continue with full disks or an unverified majority. Refused connections do not count, because a firewall or a replaced peer causes them too.

**Cost.** With a majority down, the survivors stop serving reads after 30 s. They cannot tell that state from their own isolation.
The apply delay of `quorate fault` does not count as lag, as before.

**Tests.** `ReadGateTest` (silence, a pause, a left-out replica, steady lag), `AbsenceScenarioTest` (the majority's commit index) and
`RouterGroupsIT.refusesDirectReadsOnAnIsolatedReplicaAndMovesRoutedSessions`. On processes, an isolated replica of the previous release still returned an old row
after 40 s; with the fix it answered 1290 from 30 s. The left-out case has the unit test only.

**Changed tests.** `ReadGateTest` expected reads after 60 s of silence and an installed snapshot; that silence is now 20 s. `LeftOutNodeIT` skipped
its assertions if the node's applied index had moved. It now requires a snapshot as the cause and repeats the attempt, so they always run.

The unit tests of this fix were seen to fail with it disabled.
