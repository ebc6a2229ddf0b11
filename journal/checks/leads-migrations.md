# Leads on migrations

Models that tested migrations listed suspicions from the code, and one that reviewed the tests named two gaps. A model that fixed bugs went through them.

| Suspicion | Result |
|---|---|
| A defect of the direct file reader passes verification, with large keys, deep levels or direct I/O | None found. `TableFilesTest` compares it with a model after compactions and with direct I/O, and now also with keys of over 3,072 bytes. |
| A repeated `ALTER TABLE` gets 1235 from `checkSupported` after its own cut-over | No, by reading: that check runs only in an open transaction, and a session that a router has moved has none. |
| A postponement, or a replica that restarts, raises the delay tolerated of a slow primary | [Fixed](../bugs/bug-unbounded-waits-before-cut-over.md). The timers still restart while no majority is ready. |
| A file of a shadow table is damaged after its verification | No wrong answer. In `ShadowDamageIT` the node never returns a wrong row, and is repaired with a snapshot. Nothing reads those files again before the cut-over, so damage on every node would be found only after it. |
| A switchover between releases while a node is left out | None found. `RollingUpgradeIT` now makes one in each direction under load, right after a cut-over that left out a node of the old and then of the new release. |
| Over 10,000 conflicts; I/O errors or low disk space in a build; a build of 0.1.0 | Not run at that size. `ShadowBuilderPropertyTest` fills the conflict set with a limit of 3; `ShadowBuilderTest`, `MigrationDiskSpaceIT` and `RollingUpgradeIT` cover the others. |
| The deferred queue has no size limit | [Fixed](../bugs/bug-deferred-queue-never-drains.md). |
| The latency of other tables while that queue drains | The median stayed below 30 ms on an overloaded machine. The maximum was 6 to 11 s, against 4 to 8 s beside large transactions without a queue. |
| A backup during a deferral | It verified and restored correctly, but holds the queue: 106 MB for a table of 1 MB. |
| A replica with a paused or blocked build of an ended migration gets every grace period | [Fixed](../bugs/bug-node-stays-behind-successive-migrations.md). |
| Repeated large transactions under a new unique key keep a majority from being ready | Not reproduced. Four runs with 20,000 to 100,000 rows in each transaction completed under load within 34 s, although in three the memory limit refused some transactions. |
| `KeyspaceMover` logs errors during a snapshot's installation; a script does not end on release 0.1.0 | Not examined. Neither suggests lost data or a wrong answer in this release. |

Settled by earlier fixes, as their files and the code show, and not run again:

| Suspicion | File |
|---|---|
| A snapshot has a build's state without its manifest | [bug-snapshot-lacks-build-files.md](../bugs/bug-snapshot-lacks-build-files.md) |
| An oversized row fails every numbering batch | [bug-oversized-row-stalls-numbering.md](../bugs/bug-oversized-row-stalls-numbering.md) |
| A paused migration starts its numbering | [bug-paused-migration-starts.md](../bugs/bug-paused-migration-starts.md) |
| A resumed build waits for an index that apply cannot reach | [bug-resumed-build-waits-for-stopped-apply.md](../bugs/bug-resumed-build-waits-for-stopped-apply.md) |
| Apply lag or a low estimate keeps a slow primary; a drained target is chosen again | [bug-unbounded-waits-before-cut-over.md](../bugs/bug-unbounded-waits-before-cut-over.md) |
| A left-out node serves old reads without a limit | [bug-replica-serves-old-reads-without-limit.md](../bugs/bug-replica-serves-old-reads-without-limit.md) |

Not tried, from a model that tested [deferred changes](../bugs/bug-batch-update-rolls-back-check.md) and other late fixes, and from the one that fixed its finds:

- Read transactions that span a deferral and the cut-over.
- Below group version 3, a restart during a deferral discards the build, as `EvaluationBudgetTest` asserts.
- A cut-over with slow commits, and a failed primary whose blocked replicas are all drained.
- Commit 2682ab13 (Flush the tables after 10 s of apply time): the replay time. By reading, its flush adds no risk on a full disk: such a node already flushes every 2 s through the same path, and a failure is only logged.

Not tried, from a model that tested the core:

- Under continuous migrations, 3 of 5 backups timed out, and a left-out replica started three snapshots in 90 s and installed none.
- A snapshot taken at the write address just after `start --wait` got 1213 at the cut-over, once. The primary may not have been ready.
- Why a backup during a deferral is a hundred times the table was not isolated; see above.
- A running build task checks no disk space, so an underestimated build with large generated columns may pass the reserve.
- A numbering ignores the pause at 1.5 reserves, and repeats error 1021 without a limit.
- A ready build counts as unfinished during a replay or a deferral, so low disk space can delete it.

Not tried, from a model that tested the last fixes:

- Beside a build with four indexed generated `VARCHAR(700)` columns, a commit of 100,000 updates took 5.4 s instead of 0.8 s, in one run each. It probably encoded keys of full-length placeholders, which [are now often shorter](../bugs/bug-generated-column-charge-is-inexact.md).
- `KILL QUERY` does not end a reply that waits for the deferred queue, and that wait has no bound. The client got its success 12 s later; `KILL` gives 1180 at once.
- An index on a column that is set in 1 of 50 rows was estimated at 8 MiB, against about 11 MiB by calculation.
- Those fixes with an upgrade during a migration, imported tables, snapshots, partitions, nearly full disks, or deferred changes below group version 3.
