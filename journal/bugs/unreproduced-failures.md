# Failures of large runs, and their explanations

Each was seen on many machines or over a long time, and none of those runs was repeated. *Inferred* means that the explanation fits the record and the code, and was not tested.

| Failure | Explanation | State |
|---|---|---|
| [No writes for 7.5 to 30 s](../fleet-runs.md) after the loss of a zone | [Reproduced in three ways](../zone-loss.md): candidates that gave up before slow fsyncs ended, pauses of a bare majority, and reconnecting clients on a saturated host | The first is fixed. The others remain. |
| Overload and [60 MB transactions](../large-transactions.md) deposed healthy primaries | Pauses beyond the timeout: a collection of 1.6 s on two cores, and [remarks and waits for a processor](../small-profile.md). With ten nodes a core we saw stalls of 1.2 s, against a timeout of at most 0.8 s. | A limit of any timeout: such a primary looks frozen. |
| `GroupRepairIT` lost a healthy primary during writes of 1 MiB, at a load average of 140 on 32 cores | Inferred: the same pauses | |
| [848 wrong reads](../fleet-runs.md#third-run) | Inferred: the benchmark reused a group, whose old heartbeat row let it read from replicas that were still applying the load. The ten samples were all in the load's last tenth. | Each run has its own row. The other 838 were not kept. |
| [A check and a backup timed out, and a backup confirmed no node](../checks/promise-check.md) | Inferred: that check had 90 s for a million rows, after a run with a disk limited to 150 IOPS. A backup runs two checks, and confirms no node if a fault interrupts the comparison; these ran among 152 faults. | The refusal is intended. A cold check is slow. |
| [Files of 2.52 times the table](../separate-machines.md) | Inferred: two layouts and compactions that lag. [2.7 times](../time-breakdown.md) was later measured with starved compactions, and [a model](../compaction-cost.md) reproduces that backlog. | Compactions have [a floor](../processor-floors.md). The long copy was not repeated. |
| [Memory kept rising in a soak](../soak-slowdown.md) | 64 allocator arenas each kept their peak. With two, a node grew by 25 MiB in 1,600 rewrites. | [The budget](../memory-budget.md) now limits the arenas and trims them. No soak has run since. |
| [With 2 GiB and peak load, a build almost stopped](../memory-budget.md#peak-load-with-2-gib) | Each cache miss cost 120 µs, which saturated the primary, and the pacer charged the build for its wait for a processor. | With [asynchronous reads](../asynchronous-reads.md) and the floors, that setting [builds 372,000 rows/s](../time-breakdown.md). |
