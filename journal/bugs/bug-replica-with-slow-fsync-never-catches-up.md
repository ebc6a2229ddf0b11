# A replica with slow fsyncs never caught up

**Found by** the simulator (seed 462602 and two earlier seeds), and then hidden: the simulated send window grew from 25 to 62 entries, and clients stopped at 125
pending writes. A review of loosened tests listed both.

**Symptom.** With both changes undone and the replacement's fixed interval restored, 5 of 40,000 seeds failed. A new member stayed behind, or the group's commits fell
behind its clients and a migration never ended.

**Cause.** Entries left the send window only at their fsync. A replica could therefore take one window in two fsyncs, whatever its disk's throughput.
With the real 8 MiB and fsyncs of 500 ms that is 8 MiB/s.

**Fix.** The window of 8 MiB bounds the entries that a replica has not received. Once an fsync has taken 100 ms, the unsynced ones may reach a sixteenth of the
heap, up to 64 MiB, which is the primary's own limit. The simulator uses the same ratio of 8.

**Cost.** A replica with a slow or stalled log holds that much more in its heap. Some limit is unavoidable, because a slow replica must not throttle the group.

**Tests.** `DiskFaultScenarioTest.keepsUpWithMoreThanOneWindowOfWritesInEachSlowSync`, which fails without the fix. `SimulatorTest` runs with
the original window in `SimulatedGroup` and no limit on clients in `RandomRun`. No liveness check fails in seeds 0 to 99,999.
