# Testers of 0.3.0 and of its fixes

Models that had written none of the code tested release archives, as separate processes on one heavily loaded machine. Each find has a file in [bugs/](../bugs), which names its script.

| Subject | Finds | Ran without a find |
|---|---|---|
| 0.3.0: the core | 4, all from reading | Two histories of 2.38 million operations and 58 faults, whose checker detected 17 of 17 planted violations; 1,489 DDL statements under faults; 9 repairs; 20 recoveries |
| 0.3.0: clients and connectors | 8 | 150 s of routed load through 17 faults; conversions on 1,167 tables under a replica; 46 imports |
| 0.3.0: the operator's tools | 6 | 17 rounds of restores, recoveries and replacements during migrations; over 1,000 migrations and reverts |
| Fixes of the archive, layouts, overtaking and encodings | 6, of which 3 came with the fixes | Linked volumes through an upgrade, builds, a repair and a restore; 102 old snapshots |
| Fixes of waits, derived tables and SQL memory | 5, of which 2 came with the fixes | 160 metadata changes; 24,400 comparisons of foreign keys |
| Fixes of recovery and connectors | 3, of which 2 came with the fixes | 49 faults during and after a rolling upgrade; a history of 531,000 operations; equal binary logs of both releases after 244 DDL statements |
| Fixes of build memory | 4, of which 1 came with a fix | Retries and reverts after restarts |
| Later fixes of locks, the archive and derived statements | 3, all of which came with the fixes | 27,000 random operations with foreign keys; 15 schedules of table locks beside DDL |
| Fixes of damaged nodes, restores, unions and derived tables | 4, of which 3 came with the fixes | 6,246 statements beside MySQL and 0.3.0; 13 schedules of lock waits; a repair, an erased disk, a restore and a recovery in sequence |
| Tiered merges, cold reads, batches and early replies | 2, both of which came with the early replies | 4.9 million row changes and 802 merges, through kills, cancellations, full disks and snapshots; 66 migrations of cold nodes; 21,500 commits on hot rows with failovers and mixed releases; a history of 75,587 operations |

The last tester never engaged the throttle of replays, and had batches in only 3 of about 25 samples. It did not drop a table during a merge.

No tester has tried the corrections that followed the last five rows, except for the early replies, or the fixes of related tables' cut-overs, renames, deleted rows and rollout pauses.

No tester covered power loss, partitions of the HTTP ports or between a router and a node, cursors across a failover, rollouts across restores, or peak load.

## The scripts of the 88 known bugs

Each ran once on 0aebdb22, and 81 exited with 0. These exited with 1: `connection-limit-hides-primary-from-router`, `replay-exceeds-work-directory`, `known-a8-no-defaults-source-is-writable`,
`failed-keyspace-creation-stops-node-later`, `wide-row-stops-replica`, `cancelled-numbering-prevents-overtaking`, and `way-back-filter-lost-at-restart`, which types the manual's former statements.
The fix of `child-insert-locks-whole-parent-row` was undone afterwards. The scripts of bugs that earlier releases had fixed were not run.

## Changed tests

| Test | Change | Review by another model |
|---|---|---|
| `SimulatorTest` | 3,750 seeds instead of 3,000, after a count of events fell from 305 to 299 against its floor of 300. No promise had failed. | As strict for the promises; the required rate of an event falls from 10% to 8%. |
| `JoinAdmissionTest` | One case required a subquery's evaluation on an unlocked row. | The replacement is as strict and equals MySQL, but no longer reaches the rescan after `lockUnchangedRow`. |
| `JoinPlanTest` | One plan has two lookups instead of a range. | Right and as strict |
| `RestorePlannerTest` | `latest` among several generations is refused. | As strict |
| `RollingUpgradeIT` | Starts from 0.3.0; two tests of a running 0.2.0 are deleted. | **Coverage fell:** the code for 0.2.0 remains without them, and no case shows a behavior that waits for version 5. |
| `RollingUpgradeIT`, after a failure | Its wait for 10,000 entries passed at 2,005 when no node answered in time, so the emptied node needed no snapshot. It now needs five answers. | Right and stricter |
| `FalseDeadlockTest` | One case is an expected failure, since its fix was undone. | It wraps only the right value, and now excludes other errors. |
| `LargeTransactionHeapTest` | Its histogram moved to `LiveObjects`. | As strict, now that an unreadable histogram fails again |
| `AlterQueryTest` | Expects `RENAME COLUMN`, in the same order. | Right and as strict |
| `FaultBenchIT` | The text of one seeded defect follows a new signature. | Right and as strict |
| `Level0MergerTest` | Replaced by `TieredMergerTest`, with the class that it tested. | **Looser by design:** the bound on space is 28% instead of 10%, and throttled builds now use the tiers too. The cases of crashes, refusals, scans and backlogs remain. |
| `PendingImageTest`, `TransactionTest` | Their waiting `UPDATE` has a condition now, since one without is answered early. | The assertions are unchanged, and apply to fewer statements. |
| `ComparisonRecordTest` | Lost tables are a deleted directory instead of an applied index of 0, which also follows a crash. | Right and as strict |
| `GenerationTrackerTest`, `GroupStateTest`, `ReadBalancerTest`, `DecoderFuzzTest`, `ArchiveTest`, `SegmentPoolTest`, `NodeEligibilityTest`, `ReadingCommandTest` | Signatures or text | As strict |
| `RestoredRolloutIT` | The cancellation no longer requires g2 to start first. | Otherwise as strict |
| `DiskFaultIT`, `DirectoryLayoutIT`, `CompactionDeferralTest`, `ApplyAfterDamageTest`, `SnapshotTransferTest`, `LookupFallbackTest`, `TreeShapeTest` | [Setup or waits](test-determinism-0.4.0.md) | As strict |
| The script `operator/way-back-filter-lost-at-restart` | A copy adds the manual's new line in the option file; the original types the former statements and exits with 1. | As strict; the copy fails on 0.3.0. |

## Leads

Seen once or read, and not fixed. [Others](leads-wrong-answers.md) are settled.

- At a column's maximum an upsert repeats its id, as in MySQL.
- A JSON key above 50,000 characters gets 3140.
- A `UNION ... LIMIT 1` of locking branches locks fewer rows than MySQL. A restarted statement keeps the locks of its first attempt. A dropped child's parent stays locked.
- An import turns a `TEXT` or `BLOB` column without a default into `DEFAULT NULL`.
- An admin's `mysqldump --single-transaction` fails after `SET DEFAULT` or `ADD KEY` on a table that it has not reached.
- The check compares no `AUTO_INCREMENT` counters.
- `node remove` of a node that the file has moved removes nothing.
- A clock conflict that is seen during an outage of the archive is lost at a failover.
- `MODIFY ... JSON` accepts the number `0e400`, at which a replica stops. `SHOW MIGRATIONS` takes seconds with very large definitions.
- A recording of `foreign-key-definitions.sql` on MySQL 8.4.2 gave 1452 for a statement that the file has as successful.
- A replay is slowed from 12 files in level 0, and the group's writes only from 40. A group that runs between these could leave a returning replica behind.
- One early reply makes the primary's reads of every table wait for that commit.
- `group create` with one node of 0.3.0 among five formed a healthy group, and did not exit with 0 within 90 s.
- Under faults during merges, RocksDB prints `RocksDBExceptionJni::ThrowNew/StatusJni - Error: unexpected exception!`, with no other effect seen.
