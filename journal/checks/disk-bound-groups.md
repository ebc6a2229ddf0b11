# Disk-bound groups under faults

A model that wrote none of the code checked the asynchronous reads, suspended statements, warm caches, memory governor, build worker, builds during replay and disk scheduler.
**It found no lost data, wrong answer or hang, and one excess of the memory budget,** which is fixed ([memory-budget.md](../memory-budget.md#when-the-row-cache-has-nothing-left-to-give)).

## Method

Five nodes of 1 GiB ran from the unpacked release archive, with 360,000 rows of 600 bytes whose files were evicted every 0.3 s. The primary counted about 600 to 3,000 waits for reads a second.

| Clients | Statements | Check |
|---|---|---|
| 12, each with its own keys | Reads by each index, ranges in both directions, joins, subqueries, user variables, savepoints, upserts, `REPLACE`, deletes, duplicate keys | Every result and affected-row count against a model |
| 8, which often choose the same cold row at once | Transfers in three forms with an `AUTO_INCREMENT` ledger, increments, races for one unique value | The final balances and ledger against the acknowledged and the refused transactions |
| 7, on the router and on each node | Sums by index, key list, join, subqueries and locking reads; snapshots of several statements | The sum is constant, and a snapshot repeats |

| Run | Operations | Faults and changes |
|---|---|---|
| 1 | 87,000 | Two rewrites in a row, a rounding conversion, a primary killed during a rewrite, a new unique index, a primary key replaced by one whose bytes belong to other rows, and its revert |
| 2 | 265,000 | Hung reads on the primary, which was replaced after 5 s, and on a building replica; corrupt blocks and a full disk, each on the primary and on a replica; fsyncs of 0.3 s during a build; read errors |
| 3 | 210,000 | 6 kills and 8 stops of workers; six kills of a building replica; an emptied disk during the build; promotions of those two; `RENAME`; `TRUNCATE` |
| 4 | 141,000 | Large transactions during builds; the jar replaced, after which the nodes refused each worker and completed the rewrite; `SIGTERM` |
| 5 | 211,000 | The large transactions with the fix; 12 kills of a building replica, 10 of them within 2 s of its first log line, with up to 18,000 entries to replay |

`group check` passed after runs 2 to 5. That of run 1 overlapped run 2, and reported only the two nodes with injected corruption. `DiskBoundMigrationIT` now keeps a small form of this check, and fails if lookups ignore the unflushed keys.

The machine was so loaded that the workers completed few tasks: at most 131 on a node in one run. The load was about 2,000 operations/s, so rare races may have been missed. The replicas' answers were checked for consistency, not for age.

## Changed tests

| Test | Verdict |
|---|---|
| `TaskDispatcherTest` | **Was weaker:** it counted finished instead of recorded tasks, and no longer checked their order. The floor over a minute is measured in recorded tasks again. Its shifted bounds are as narrow as before. |
| `IoSchedulerTest` | **Was weaker.** The slower rise of the baseline is intended, but needs 23 s, so `adoptsALatencyThatPersistsAtTheFloor` allows 24 instead of 30. Nothing replaced the return of the floor in `PacerTest`; `lowersTheFloorOnlyWhileFsyncsAreOverloaded` does now. The cases of `TransferPacerTest` are covered. |
| `TableFilesTest` | As strict. Its helper now confirms damage itself, and `ShadowBuilderTest` checks that a build does. |
| `ShadowBuilderPropertyTest` | Stricter, with the same seeds |
| `NodeMemoryTest`, `ActiveLoopCountTest`, `DiskReadDetectorTest` | As strict, for the new sizes and thresholds, and with more cases |
| `TableLockTest`, `UpcomingKeyspacesTest` | The assertions are unchanged. Each now establishes a precondition that it had assumed. |
| `disk-faults.c` | Stricter: its read faults also reach asynchronous reads |
