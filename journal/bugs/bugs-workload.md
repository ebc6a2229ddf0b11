# Bugs found by the black-box workloads

| Bug | Effect | Found by |
|---|---|---|
| `failover` succeeded on a node that still believed in an isolated primary. | The command reported a primary that had no majority. No write was affected. | P5 checker: 23 times in the first 312 faults |
| A restarted node reported zero copied rows until it had replayed its manifest. | `migration show` suggested that the copy had started again. | `finishesCopyUnderConstantRestartsWithoutReturningToZero` |
| Allocator arenas held 1.3 GB on a node whose RocksDB budget is 512 MiB. | Two of five nodes were killed under a 2 GiB limit, after the cut-over of 10 million rows. | `bench main-job` on five machines |
| Obsolete table files were shortened while a backfill still read them. | 15 builds failed and were repeated in 74 migrations; no row was affected. It was fixed independently before the run ended. | 30 minutes of migrations under saturating load on five machines |

## Bugs in the workloads

| Bug | Effect | Found by |
|---|---|---|
| An update's version also changed the generated key. | With string keys, updates found no row. | Running every shape against MySQL |
| The search for completions looked back 60 s. | Under a longer backlog, progress lines showed 0 writes/s while the group was committing. | An overloaded run on separate machines |

In one full test run, a node with the seeded minority-commit defect was down during the final reads, and `bench faults`
threw instead of checking its history. That is now a failed recovery check, and the other nodes are read. The test is unchanged.
