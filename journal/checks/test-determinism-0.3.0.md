# The determinism of the tests that 0.3.0 added

`TableFilesTest` failed once because a compaction ended during a call. A model that wrote none of the tests below then read them for dependence on background work, the wall clock,
privileges and unseeded randomness, and repeated them at 44c33e73 on a shared host with a load average of 44 to 143. No run failed. Ten runs do not exclude a rare failure.

| Tests | Cores | Runs |
|---|---|---|
| `Level0MergerTest`, `CompactionDeferralTest`, `ThrottleTest` | 1 | 12, and 10 of the changed `Level0MergerTest` |
| `CompactionLimiterTest`, `ValidationTest`, `StatementStatisticsTest`, `OvertakingTest`, `InstantScaleChangeTest`, `JoinWriteTest`, `AnalyticQueryTest` | 1 | 10 |
| `TreeShapeTest`, `TableFilesTest`, `WarmUpTest`, `CommitRepliesTest`, `MigrationStartTest`, `DataLossRulesTest` | 2 | 10 |
| `MonitoringIT`, the slow query case of `OperatorCommandsIT` | 2 | 10 |
| The four new cases of `MigrationChangeIT` | 4 | 9 |
| The three new cases of `MigrationSequencePropertyTest` and `ShadowBuilderPropertyTest` | 2 | 7 |
| `JoinDifferentialIT` | 4 | 5, of which 3 with the change |

The new tests of thread classes, loop balancing, early passes, logins and peer slices use simulated clocks and threads, and were only read.

## Changes

- `JoinDifferentialIT` turns off MySQL's background recomputation of statistics, on which the reference's join orders depend. This is a precaution: all 6,496 comparisons also agreed after `ANALYZE TABLE`.
- Three cases of `Level0MergerTest` now also assert that compactions are enabled again.

## Tests that their authors changed

- **`Level0MergerTest` accepts one file in level 0.** Correct: RocksDB rewrites a level 0 that is far smaller than its base level within level 0. The cases start with 8, 13 and 16 files,
  and the merger can reduce none of them to one.
- **`CompactionPacerTest`** allows 60 s instead of 30 s until the rate is unlimited. The product now holds the rate for 30 s after a migration, and the test asserts that hold and an empty backlog.
- **`ThrottleTest`** (2dea6266) expects four times the work with the same absolute tolerance, which is stricter. That case does not cover the commit's higher limit on running tasks.

## Remaining dependence on time

- A small node starts its warm-up at a random time, 30 s or more after its start, so also during integration tests. Its scratch store reached 285 KB, against a headroom of 2 MiB in `FullDiskIT`.
  Of 50 interruptions at random times, none hung or left files; 11 ended with an `UncheckedIOException`, which a stopping node only prints.
- `ImportIT` fails if it stalls for about 5 s between two commands, because the copy then ends before the test reads the metrics.
