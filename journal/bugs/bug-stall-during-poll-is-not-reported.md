# A stall during a poll was reported as `own_stall_ms=0`

**Found by** CI, where `OperatorCommandsIT.includesDetectionInFailoverDurationAndRecordsStallOfOldPrimary` timed out once.

**Symptom.** A primary that was paused and replaced reported no stall, so `quorate events --explain` pointed to packet loss.
A script that paused the primary of a loaded local cluster saw it in 1 of 402 pauses, the first after a start.

**Cause.** `ReplicationExecutor` measured how late its timer fired. From the firing until the end of the next poll there
was no timer, so a stall in that interval was not measured. The interval is longest in a new JVM on a busy host.

**Fix.** The executor always has a deadline after its first poll: a timer that fires makes the poll due at once. One clock
reading ends each interval and starts the next.

**Cost.** One more clock reading for each firing. Such a stall now also counts when a primary with saturated workers
decides whether to ask for the longer timeout.

**Test.** `ReplicationExecutorTest.reportsStallDuringPoll`. The integration test is unchanged.
