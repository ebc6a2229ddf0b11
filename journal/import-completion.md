# What the completion of an import must show

## Problem

`import complete` succeeded, and rows were lost, in three ways: a prepared XA transaction committed afterwards; the documented `SET GLOBAL super_read_only`
ended at a restart; and a write under `sql_log_bin=0` came after the verification. A damaged or rewritten binary log had the same result. All have one
cause: the completion inferred that the tables are equal from an earlier comparison and a log that it could not check.

## Equal rows

| Option | Result |
|---|---|
| Compare every row while the source is read-only | The default. It assumes nothing about the log. The downtime grows with the tables: see [the figures](earlier-figures.md#import). |
| Compare the row counters of `performance_schema` with the log | Rolled-back and failed writes count too, so under real traffic they never agree, and the baseline needs a pause. |
| Look for `SET sql_log_bin` in statement digests and sessions | The digest table overflows and can be truncated, and it omits stored programs. It can prove a write, but not its absence. |
| Skip tables by `UPDATE_TIME` | It is NULL after an eviction or a restart, and never helps the large, busy table. |
| `CHECKSUM TABLE` | It reads every row too, on one thread, in MySQL's row format. |

The rejected options were reasoned about, not built. MySQL keeps no record of an unlogged write, so no design has both a constant downtime and this
guarantee. `--trust-binlog` is the former behavior, for an operator who knows that no session disables the log.

The comparison can now take hours, so it left the request's thread (`ImportCompleter`). It ignores the rate limit, reports its progress, and ends when the
source becomes writable. `variables_info.SET_TIME` shows a writable period between two checks.

`ImportBenchmark` with 1 million rows and `-Dwrites=3000`, alternating, on 32 vCPUs at a load average of 43 to 61 from other work:

| | Last write there to first write here | The earlier verification |
|---|---|---|
| Default | 6.70, 7.50, 7.60 s | 7.6, 7.7, 9.4 s |
| `--trust-binlog` | 0.12, 0.23, 0.16 s | 7.8, 9.7, 9.0 s |

At that rate, a billion rows are two hours of downtime. An idle machine was not measured.

## Nothing can commit

The guess was that `XA RECOVER` suffices. On MySQL 8.4.2:

- `XA RECOVER` needs `XA_RECOVER_ADMIN`, which the documented account lacks.
- `XA PREPARE` succeeds under `super_read_only`, and so does the following `XA COMMIT`. An empty list therefore shows nothing.
- A prepared transaction keeps its metadata locks, also after a restart. `LOCK TABLES ... READ` waits for it, and for every open writer.

`WriteFence` takes that lock once, after which no writer can start. It needs `LOCK TABLES`, which the documented account has.

For a restart, `super_read_only` must be in `persisted_variables`, with no `read_only=OFF` beside it, or come from a startup option. A server started with
`--no-defaults` came back writable although the value was persisted and `persisted_globals_load` was 1. No variable that we found shows this, so it is a documented limit.

## Tests

`ImportCompletionIT`. `TestImport.completeImport` now persists the setting. The cases of `ImportFailureIT` and `SourceFailoverIT` that test the incremental
comparison pass `--trust-binlog`, because the full comparison would otherwise hide a defect in it.
