# Promises after the changes to the main job

A model that wrote none of the changes checked the pipelined cut-over, left-out nodes, large transactions, admission control, slow nodes and the log's segments.
**It saw no lost write and no wrong answer.** By reading it found [one way to lose writes on older kernels](../bugs/bug-allocated-segment-is-not-durable.md), which is fixed.
The machine had a load average above 100, so the times are upper bounds and the rates low.

## Promises

| Promise | Source | Checked by |
|---|---|---|
| An acknowledged write survives, once; a refused one, error 1637 included, never happens | P1, [write outcomes](../../docs/reference/guarantees.md#write-outcomes) | Both histories; overload only in the fault benchmark |
| One primary; no write without a majority | P2, P5 | The fault benchmark |
| A read has one layout, and no node or router connection goes back | P3 | Both |
| A migration keeps every row or rolls back, and a lagging replica delays it only briefly | P4 | Both |
| The primary's reads see every acknowledged write, also behind a large transaction | [Reads](../../docs/reference/guarantees.md#reads) | Both |
| A replica shows a growing prefix of whole transactions; so does a router connection that moves | [Clients](../../docs/guide/clients.md) | Both; the router only in the script |
| Unique and foreign keys hold after a failover, and a join reads one snapshot | [Foreign keys](../../docs/guide/foreign-keys.md), [SQL](../../docs/reference/sql.md) | The script; orphans in both |
| A consumer of the binary log and a restore from the archive get the group's rows | [Binary log](../../docs/guide/binary-log.md), [archive](../../docs/operations/archive.md) | The script |
| A rolling upgrade from 0.2.0 keeps running builds and checks | [Operations](../../docs/operations/upgrading.md) | The script |

## The fault benchmark

```sh
quorate bench faults --seed 2 --rounds 22 --foreign-keys --requests-per-second 1000 --additional-writes-per-second 500 --cut-over-percent 100 \
  --scenarios postponed,immediate,retry,revert \
  --faults kill_primary,cancel_and_kill_primary,overload,slow_primary,leave_out_replica,isolate_primary,kill_primary_with_apply_lag
```

Every checker passed, with 221,882 acknowledged, 7,696 refused and 126 unknown writes, 394,000 reads and 18 epochs. Six of the 27 logged cut-overs of its list table were pipelined.
The report does not say how many refusals were error 1637. An earlier run of all faults was stopped after six rounds, without a verdict, because it was too slow.

## The script

It is not part of the repository. Five nodes and a router hold 520,000 rows with a unique key, and a parent and a child table with a cascading key. Each round rewrites the large table
with a widened `DECIMAL`, injects a fault, and rewrites one small table. Four clients write versions, read them back, and insert new and duplicate keys, half of them through the router.
One updates 25,000 rows at a time, and two keep each parent equal to the sum of its children. Eight read from each node and both router addresses. At the end it compares the record,
all nodes, a MySQL 8.4 replica and a table restored from the archive, and runs `group check`.

| Run | Successful statements | Faults | Pipelined cut-overs of the large table | Violations |
|---|---|---|---|---|
| 1 | 429,000 | A kill or pause of the primary, or a kill of all nodes, at the first read of the new layout; a switchover and a cancel that race with `complete`; three kills after left-out nodes had caught up | 6 | 0 |
| 2 | 302,000 | An upgrade from 0.2.0 during two builds, with a check before and after a cut-over in the mixed group. Five kills while left-out nodes still showed the old layout: of such a node, of the primary, and of the primary and a ready replica | 7 | 0, besides joins that the script sent to 0.2.0, which refuses them |
| 3 | 296,000 | A slow replica while the others lag by 600 ms; a slow primary, which handed over; two kills of the primary among continuous large updates; a left-out majority; a cancel | 4 | 0 |
| 4, on 7ea7d653, the last change of the product | 348,000 | One round of each of these 11 faults, without the upgrade, while `group check` ran repeatedly | 9 | 0 |

- With one ready and two left-out nodes as the only survivors, the longest write gap was 0.78 s.
- The slow replica went from 9 sessions to 2 in run 3, and from 16 to 7 in run 4, and no session read older data. In one other such round the sessions stayed.
- Heap histograms in run 3 showed a unique-key filter on the four nodes that were up. The four runs had 38,000 inserts of duplicates, and all were refused.
- The process that holds a node's memory ended with its node after `SIGKILL` and `SIGTERM`. While it was stopped, the killed node's port closed and the node restarted. Its own death left the node running.

## The sequential check

During run 4, 13 [checks](../sequential-check.md) of up to 1.45 million entries overlapped the writes, rewrites, kills and pauses. None had a finding: nine were `consistent`, and four `incomplete`.

In a separate run under the same writes, patched nodes omitted one index entry on all nodes, and later changed one byte of a row on one node. The check reported the first although
its primary was killed 4 s after the command started, and named the right node for the second. It took 14 s for the first, and about a minute with both defects. The script counted
the first as undetected, because it looked for the finding's name in the text output.

## By reading

| Change | Verdict |
|---|---|
| `ShadowPlan.isConflictFree` | Sound. A conflict is a failed conversion or a duplicate. The converter checks no row size, key encoding cannot fail, expressions and validated foreign keys are excluded, and duplicates use the build's own test. `ShadowPlanTest` has nine more cases. |
| A shadow table that fails between the probe and a pipelined entry | The node's apply waits, and it serves nothing unverified. A primary then steps down after 4 s without progress, where the other cut-over would be abandoned. Not run. |
| Acknowledgements behind a large transaction | A write is acknowledged early only if no earlier entry can change the catalog, and reads still wait for apply. |
| Error 1637 in a router's retry | The lookup of the earlier result precedes admission. |
| Hashes in Java | The same function. `ShadowBuilderTest` still catches each seeded corruption, and the mixed group's checks were consistent. |

Not run: a power loss of real nodes, the worker process, tables larger than memory, and the build orders with a switchover.

## Changed tests

The other tests of foreign keys and the archive are reviewed elsewhere.

| Test | Verdict |
|---|---|
| `CutOverDeciderTest` | As strict: a lagging node keeps the old bounds of 9 and 11 s, and a current one has new ones on both sides. Nothing checked that the new wait through a late report ends with the period; a new case does, and fails without that condition. |
| `PacerTest`, `ThrottleTest` | As strict, for an intended lower floor and a pause that follows the backlog. `ThrottleTest` pins the floor's value. The higher floor for spare time is gone with its test. |
| `LargeEntryGateTest` | Stricter: the expected failure is now an assertion. The stalled stream is a stand-in, and `BinaryLogIT` has a real one. |
| `BuildWorkerIT` | As strict. It sets the former threshold, since the default is now 4 GiB. |
| `LeftOutNodeIT` | Unchanged, and still waits for staged writes despite the longer wait. |
| `Xxh3Test` | Unchanged, but below 1,024 bytes it now compares Java with itself, because nothing calls the native function there. |
| `SegmentPoolTest` | Replaced by this check. It keeps its three cases and bounds, and adds the kernels. |
| `ArchiveFaultIT.keepsWritingThroughAnOutageAndClosesItsGap` | Stricter. Entries that only the primary has trimmed must now be restorable. The gap keeps its assertions, and is made by trimming all nodes. The two phases wait for different log lines. |
| `CutOverLookupTest` | As strict: the seeds and comparisons are unchanged, and only the writes during the build are bounded, at 1,500 transactions. |
| `BuildSpeedTest` | As strict. It expects the exact value, truncated as the product does. |
| `OverloadTest`, `LoadShedderTest`, `DelayMeterTest` | As strict, with more cases. The helper still asserts that refusals have begun. The new expected failure is a new case, and replaces no assertion. |
| `OverloadIT` | As strict. It waits for the same exact count, and a refused query still fails it. |
| `FaultBenchIT` | As strict. Its nodes keep the former threshold of 512 waiting statements, so no recorded history has refusals at the default of 2,048. |
| `UniqueKeyFilterTest`, `NodeEligibilityTest`, `FloatAssignmentTest`, `NodeMemoryTest`, `BuildStartTest`, `StoreTest`, `DefinitionCodecTest` | As strict, with a new precondition, flag, size or format number |
| `SegmentPoolTest` (93303c45), second review | As strict as at f05dc07f, by reading. Its two cases (16 and 256 KiB for each sync) are the rows for Linux 6.8 with a journal, with the same bounds and content check. Nine rows are new. The host's own kernel and journal are not detected in this test. |
| `DiskFaultIT.failedFsyncStopsPrimaryAndGroupContinues` (d03efa8c) | The test was wrong: it failed every fsync but accepted only the log's message, and the node stopped correctly when a table file's fdatasync failed first. As strict for the log: the assertions and timeouts are unchanged. No test then failed an fsync of the tables, which the old one did only by chance. The new `failedFsyncOfTablesStopsPrimaryAndGroupContinues` forces a flush; it passed its one run, on three cores. |
| The others | Added cases or new arguments only |
