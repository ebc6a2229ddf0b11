# Admission control and slow nodes

A model that wrote neither ran these once each, on real processes, at a load average of 50 to 160 on 32 cores. All runs precede the changes to the disk's probe and to the reported idle time.

| Run | Result |
|---|---|
| A restore of 100,000 dumped rows; an import of 200,000 | No error, no switchover |
| Closed loops of 1,000 and 2,000 connections through a router | The same. The old threshold refused nothing from 1,000 either, in 15 s; only the model showed that harm. |
| 1,200 connections in a closed loop during a migration with its cut-over, and during a kill and restart of the primary | No error, and only the one promotion |
| A closed loop of 4,000 connections | Two errors 1637 in 22 s |
| Every node stopped for 60 of every 100 ms | No switchover. Signals stood in for a quota; real control groups were not tried. |
| Two replicas stopped for 95 of every 100 ms | Both named in `status`; read p99 was 106 ms for 3 s, then 20 or less |
| The whole stress case of a slow primary during a migration | Passed, with correct writes. Pauses of 200 ms every second moved the role. Fsyncs of 100 ms and reads of 20 ms did not, and all writes were in time. **One switchover had no fault,** and is [fixed](../slow-nodes.md#what-failed). |
| Its phases without a fault and with short pauses, after that fix | No move; one move each |
| Large transactions on two cores, before and after a change | [One promotion each](../admission-control.md#large-transactions), with correct writes |

**"Writes WRONG" in an earlier run of that last case.** Its output is gone, so the cause was reproduced, by stopping the primary during the initial load. Of 240 batches, 228 were acknowledged and 12 lost their connection.
The table had 235 whole batches, and all 637 acknowledged updates. The harness never repeats a batch and assumes all rows, so it reported WRONG for exactly the 1,250 absent rows, and for updates of those. The counts show no lost write.

## Changed and new tests

| Test | Verdict |
|---|---|
| `LargeEntryGateTest` | It now shows only the signal to a stalled stream. `BinaryLogIT` has the old expectation, that another stream proceeds. No race. |
| `NodeEligibilityTest`, `RandomRun` | They only gain flags and faults. A seventh of the seeds draw other sequences. |
| `FaultBenchIT` | A second seeded defect lets two histories finish; the promises that must fail are the same. Its nodes keep the old threshold of refusals. |
| `SlowNodeScenarioTest`, `ZoneLossScenarioTest` | Simulated time only |
| `SlowNodeIT` | It waits for conditions, and its patches exclude the host's load. |
| `OverloadIT` | One assertion raced with the start of the last scan, and now waits for the same count. |
| `OverloadTest` | It failed every time, because its fixed 20 simulated seconds ended just as refusals pause. It now advances until the limit exists, with the same assertions. |

No test with at most 2,048 sessions and default options can get error 1637. A chance switchover is unlikely, but not impossible: a pause that is no wait for a processor still counts.
In the first nine minutes of a full test run under load, with the first fix, the only slow nodes seen were in groups with injected faults.
