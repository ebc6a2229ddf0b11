# Failures of large runs that have not been reproduced

Each was seen on many machines or over a long time. None has been run again since, so none has a known cause, a fix or a test.

| Failure | Record |
|---|---|
| 848 wrong reads, attributed to the benchmark from ten samples | [fleet-runs.md](../fleet-runs.md) |
| A check and a backup timed out, and a backup confirmed no node | [promise-check.md](../checks/promise-check.md) |
| Overload and 60 MB transactions deposed healthy primaries | [large-transactions.md](../large-transactions.md), [fleet-runs.md](../fleet-runs.md) |
| The loss of a zone left groups without writes for 7.5 to 30 s | [fleet-runs.md](../fleet-runs.md) |
| Files reached 2.52 times the table; [2.7 times](../time-breakdown.md) were later seen with starved compactions | [separate-machines.md](../separate-machines.md) |
| Memory kept rising in a soak | [soak-slowdown.md](../soak-slowdown.md) |
| With 2 GiB and peak load, a build almost stopped | [memory-budget.md](../memory-budget.md) |

A test of `GroupRepairIT` once lost its healthy primary during writes of 1 MiB, at a load average of 140 on 32 cores. It was not examined.
