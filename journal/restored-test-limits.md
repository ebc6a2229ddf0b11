# Test limits that were restored

| Test | Restored | Result |
|---|---|---|
| `BuildScaleTest` | Fewer than 60 leftover files, instead of 10 for each fault | 5 to 21 were left, from tasks that were open at a crash. They go with the build's directory. The longer timeout stays, for 13 times the rows. |
| `ManyRewrittenTablesIT` | Exactly 98 column families, instead of at most 98 | Every node had 98. Reading the manifest of a running node is still retried. |
| `RollingUpgradeIT` | Runs in every CI run, from both earlier releases | It expects the latest group version instead of 2. |
| `BackupIT` | Also restores a backup of 6b45cd6 | |
