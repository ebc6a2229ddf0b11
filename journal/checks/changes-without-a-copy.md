# Changes without a copy

A check of [validation](../validation.md), [overtaking](../overtaking.md) and [the instant scale](../decimal-scale.md) by a model that did not write them, on
five-node groups. The scripts were temporary.

## Findings

| Finding | Fix |
|---|---|
| A snapshot from before `ADD c INT DEFAULT 300` read 300 after an `UPDATE` and a validated `MODIFY c TINYINT`. No stored row was wrong. | Error 1213, as after a rewrite. Nine cases of `ValidationTest` fail without it. |
| `quorate switchover` could return, and print a group without a primary, some 30 ms before the new one accepted writes. | It waits up to 5 s for that, as does `failover`. |
| A rollout does not overtake another rollout, although the guide listed no such exception. | Documented. The coordinator keeps the submission order. |

## Runs without a difference

| Run | Compared with |
|---|---|
| About 50 tables with up to 90 random steps each: writes, changes beside open transactions and old snapshots, overtakings, cancels and reverts | MySQL 8.4: success or failure, rows, sums, orders and self-joins after each change |
| 60,000 rows and 26,000 writes, with nine overtaking columns, through two kills of the primary, two wiped nodes, a left-out node, a pause, a revert, a cancel and a retry | A model, on each node; `group check` |
| 12,000 writes through two overtaken validations, one with a new index and a left-out node, and one with a stopped node | The same |
| 259 validations beside writers of unfit rows, half of them in transactions; 50 completed | No unfit row beside a new definition. 27,000 reads of replicas were right. |
| A MySQL replica of the random steps and of the first run with faults | Rows and columns of 83 tables |
| `archive restore` of three points, each replaying those runs: during an overtaken rewrite, after it, and after a validation with a higher scale | The rows at each point |
| A backup during an overtaken rewrite, restored, overtaken again and resumed; `mysqldump` into MySQL; repair of a corrupt file | Checksums or rows |
| Server-side prepared statements, cascades, `CREATE TABLE ... LIKE` and a completed import across the changes | Expected values |
| A rolling upgrade from 0.2.0: rewrites and queueing at version 3, and at version 4 the overtaking of a rewrite that had started at 3 | Each node; `group check` |
| Rollouts to a group at version 4 and one of 0.2.0, which use different methods; a later key, and a revert | Equal definitions and sums |

Two random runs ended for other reasons. One reached the limit of 65 digits in a sum. In the other, `CHECK (a < 99999999)` on a `VARCHAR(70)` refused `'Ab'`,
which MySQL accepts although it refuses `'A'` and `'Abc'`; that needs no migration.

The alert rules were read, but not evaluated by Prometheus.

## Disk space

A validation of 705,000 rows (about 80 MB, no writes) grew the five data directories by 20 to 460 KB, at most 0.6%. Nearly all of it is a second copy of RocksDB's `OPTIONS` file,
which does not grow with the table. A first measurement gave 13 MB, because it counted the hard links in `partial-inputs` as files of their own.
With 615,000 unfit rows the scan stopped at 15%, and the largest new table file had 4 MB.

## Changed tests

| Test | Verdict |
|---|---|
| The integration tests that gained `ALGORITHM=COPY` or `FORCE`; `DefinitionCodecTest` | As strict. |
| `StatementDifferentialIT` | Every statement is still compared. The differences page now names the higher scale. |
| `MonitoringIT` | It gained a second group, without which there is no rollout. No assertion changed. |
| `LayoutChange` | One step of the cycle is a validation, and the other rewrites remain. `ListLayoutTest` checks each method. |
| `DataLossRulesTest` | It no longer reached the rewrite that checks a dropped column. Restored, with a row that must not fit. |
| `MigrationControlIT`, the queue | Stricter: it has a refusal and a failure in the queue. |
| `MigrationControlIT`, the dry run | It still passed on `"rewrite"`, which matched the name of a JSON field. It now asserts both methods, as does the test of an unfit row. |
| Conflicts in `MigrationControlIT` and `StoredExpressionIT`; every rollout test of `SampleTable` | They had silently become validations, so no rollout test narrowed a column by a rewrite. They force one again. |

`bench main-job`, the demo and the warm-up force their rewrite. `bench changes` prints each method, and the foreign key workload of `bench faults` keeps three forced rewrites in each cycle.
