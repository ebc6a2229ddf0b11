# Leads on migrations

Models that tested migrations listed suspicions from the code, and one that reviewed the tests named two gaps. A model that fixed bugs went through them.

| Suspicion | Result |
|---|---|
| A defect of the direct file reader passes verification, with large keys, deep levels or direct I/O | None found. `TableFilesTest` compares it with a model after compactions and with direct I/O, and now also with keys of over 3,072 bytes. |
| A repeated `ALTER TABLE` gets 1235 from `checkSupported` after its own cut-over | No, by reading: that check runs only in an open transaction, and a session that a router has moved has none. |
| A postponement, or a replica that restarts, raises the delay tolerated of a slow primary | [Fixed](bug-unbounded-waits-before-cut-over.md). The timers still restart while no majority is ready. |
| A file of a shadow table is damaged after its verification | No wrong answer. In `ShadowDamageIT` the node never returns a wrong row, and is repaired with a snapshot. Nothing reads those files again before the cut-over, so damage on every node would be found only after it. |
| A switchover between releases while a node is left out | None found. `RollingUpgradeIT` now makes one in each direction under load, right after a cut-over that left out a node of the old and then of the new release. |
| Over 10,000 conflicts; I/O errors or low disk space in a build; a build of 0.1.0 | Not run at that size. `ShadowBuilderPropertyTest` fills the conflict set with a limit of 3; `ShadowBuilderTest`, `MigrationDiskSpaceIT` and `RollingUpgradeIT` cover the others. |
| `KeyspaceMover` logs errors during a snapshot's installation; a script does not end on release 0.1.0 | Not examined. Neither suggests lost data or a wrong answer in this release. |

Settled by earlier fixes, as their files and the code show, and not run again:

| Suspicion | File |
|---|---|
| A snapshot has a build's state without its manifest | [bug-snapshot-lacks-build-files.md](bug-snapshot-lacks-build-files.md) |
| An oversized row fails every numbering batch | [bug-oversized-row-stalls-numbering.md](bug-oversized-row-stalls-numbering.md) |
| A paused migration starts its numbering | [bug-paused-migration-starts.md](bug-paused-migration-starts.md) |
| A resumed build waits for an index that apply cannot reach | [bug-resumed-build-waits-for-stopped-apply.md](bug-resumed-build-waits-for-stopped-apply.md) |
| Apply lag or a low estimate keeps a slow primary; a drained target is chosen again | [bug-unbounded-waits-before-cut-over.md](bug-unbounded-waits-before-cut-over.md) |
| A left-out node serves old reads without a limit | [bug-replica-serves-old-reads-without-limit.md](bug-replica-serves-old-reads-without-limit.md) |

Not tried, from a model that tested [deferred changes](bug-batch-update-rolls-back-check.md) and other late fixes, and from the one that fixed its finds:

- The deferred queue has no size limit: many writers of large transactions, or a nearly full disk. [One such writer delays the cut-over](bug-deferred-queue-never-drains.md).
- The latency of other tables while that queue drains.
- Backups during a deferral, and read transactions that span one and the cut-over.
- Below group version 3, a restart during a deferral discards the build, as `EvaluationBudgetTest` asserts.
- A cut-over with slow commits, and a failed primary whose blocked replicas are all drained.
- A lagging replica whose build of an ended migration is paused or blocked by conflicts may still get every grace period.
- Commit 2682ab13 (Flush the tables after 10 s of apply time): the replay time. By reading, its flush adds no risk on a full disk: such a node already flushes every 2 s through the same path, and a failure is only logged.
