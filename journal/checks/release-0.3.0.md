# The checks of release 0.3.0

All ran on one 32-core machine that other programs kept busy, so no timing here is a measurement.

## Released data

`ReleasedDataIT` opens the data directories of 0.1.0, 6b45cd6, 0.2.0 and 0.3.0, and `BackupIT` verifies and restores their backups. The
samples of 0.3.0 were written at 6d80e331. They add `BillingSample`: a foreign key, a raised decimal scale, validated constraints,
and in the data directory a binary log with the value of a dropped column.

## Simulator

| Commit | Seeds | Failed |
|---|---|---|
| 6d80e331 | 200,000 from 7,000,000 | 13, all by [one liveness bug](../bugs/bug-refused-switchover-hangs-migration.md); no promise was violated |
| The same with the fix | The same | 0 |
| c8e06999 | 200,000 from 8,000,000 | 0 |
| 5d945cd8 | 200,000 from 9,000,000 | 0 |

## Rolling upgrade from 0.2.0

Five nodes, two routers and two coordinators followed the [upgrade page](../../docs/operations/upgrading.md), with the archive unpacked over the
running installation. They ran without systemd and on one host, so the units and alert rules were not installed, and `drain` named nodes.
A throttled rewrite of 300,000 rows began under 0.2.0 and completed at group version 4. In the mixed group, a primary of each release was killed,
and a node of 0.2.0 replaced it both times.

| Recorded through both routers | Result |
|---|---|
| 212,720 acknowledged inserts, increments and deletes; 17 with an unknown outcome | None lost or repeated, on all five nodes, by the primary key and by the new index |
| 28,861 reads on the primary; 148,942 on replicas | None stale on the primary, and none went back on a replica |
| Longest gap in acknowledged writes | 421 ms |
| Foreign keys, the binary log, the role `replication`, the archive, an instant decimal scale, a rounding migration | Refused under a primary of either release. At version 4 they worked, and the last rolled back. |
| A validation; `ADD COLUMN` during the rewrite | A rewrite in the dry run; queued |
| `group check`; `backup verify` of the backup that 0.2.0 took | Both passed |

Under a primary of 0.2.0, `archive enable` printed `unknown path`, and `user add --role replication` a JSON mapping error. The client now
asks for the upgrade of that process. One imprecision remains: the warning of an unfinished upgrade also lists an upgraded node while it is unreachable.

## The release archive and the demo

`bin/quorate demo` passed from a fresh clone of 44c33e73. The archive, unpacked outside the checkout, ran `bench main-job` with a million
rows, 2,000 writes/s and 3,000 reads/s, without and with faults. Every check of rows and reads passed. Neither run was valid: both broke the write
window, the write p99.9 and the p99 ratio. In the second, the 128 writes with an unknown outcome alone exceed 0.1% of so small a load.

## Documents

The changelog lacked several functions, and the dry run's new method as a breaking change. The client guide still listed errors for
writes of joins, `STR_TO_DATE` and `>= ALL`; such statements ran by hand, but Django and Hibernate were not run again. The list of functions that a
generated column refuses lacked the new ones.
