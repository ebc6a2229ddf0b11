# Test limits that were restored

| Test | Restored | Result |
|---|---|---|
| `BuildScaleTest` | Fewer than 60 leftover files, instead of 10 for each fault | 5 to 21 were left, from tasks that were open at a crash. They go with the build's directory. The longer timeout stays, for 13 times the rows. |
| `ManyRewrittenTablesIT` | Exactly 98 column families, instead of at most 98 | Every node had 98. Reading the manifest of a running node is still retried. |
| `RollingUpgradeIT` | Runs in every CI run, from both earlier releases | It expects the latest group version instead of 2. |
| `FaultBenchIT` | The seeded defect of the read gate disables only the barrier, instead of both conditions | The checker detects it. The faults with an old disk now last 4.5 s instead of 1.5 s, because the second condition hides a missing barrier for the first 3 s. |
| `TableDamage` | `DROP TABLE` is repeated only after error 1290, 1180 or a lost connection, instead of any error | |
| `BackupIT` | Also restores a backup of 6b45cd6 | |

Two harnesses failed on a machine with a load average of 60 and were changed:

- `GroupCheckIT` read every node as soon as the repair had ended on the present nodes. The absent node then refused reads until its own comparison, as
  designed. The test now also waits until the repair lists no pending node. Its assertions are the same.
- In `SeparateMachinesIT`, the main job's three kills overlapped, because restarts were slow. `MigrationRun` asked for the migrations through a client that
  refuses after 3 s without a majority. It now waits for a primary first, as it does before it sends the statement.

The first fix of `MigrationRun` waited for a primary in the load's monitor, and `SeparateMachinesIT` failed the same way once more: the monitor's view can still show a primary that was just killed.
It now repeats the request itself while the group is unreachable, for at most the minute that a failover may take. No measurement or check changed.
