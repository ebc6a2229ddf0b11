# Review of the changed tests of SQL, imports and migrations

A model that wrote none of these changes read every changed line of the tests below since e264f3f8, and then tested the changes from the manual. All judgments are the model's.

## Tests

| Class | Result |
|---|---|
| `ServerPair` | **Weaker, restored.** Half of the select lists had strings as parameters instead of integers. All have integers again, and that half runs a second time with strings. Sending the strings to MySQL as parameters is right. |
| The fault workload's reverts (`MigrationAttempt`) | **Weaker, restored.** Every revert passed `--accept-data-loss`, which also turns off the exact conversion that 0.2.0 ran under faults. Rewrites now revert without it, unless they add an `AUTO_INCREMENT` column. The other methods keep it, or they would become rewrites. |
| `TableFilesTest` | **Weaker, restored** by a575ee16. No test read a RocksDB file without index partitions, which stores of 0.1.0 still have. |
| `NestedTransactionAbortTest` | Intended, stricter. The two retries that it no longer accepts are the handlers that committed half a transaction. A plain retry outside a nested block is still required. |
| `CutOverTest`, `RelaySessionTest` | Intended, as strict: one more refusal, then the former assertions. The relay's helpers skip only activity reports, which one test still checks. |
| `EmptyScanTest` | As strict. An expected failure became a required refusal of the same form in `PredicateSideEffectTest`. |
| `ConversionErrorTest` | Intended. Two expected failures and one success by a guess are required refusals, and the documented `+ 0` must succeed. |
| `BigintComparisonTest`, `OpenSqlDifferenceTest` | Intended, as strict. Each rounding case keeps its expected sum in a select list, and each indexed case is required of both columns. |
| `Exemption`, `unsupported.txt` | As strict. Only the new comparison of string parameters can use `OTHER_OVERFLOW_ERROR` and `NEGATED_UNSIGNED_PARAMETER`, and both need an error from MySQL. Three new lines name new refusals, and 0.2.0 had that of `CONV`. No limit rose. |
| `TestImport`, `ImportFailureIT`, `SourceFailoverIT`, `ImportBenchmark` | As strict. `--trust-binlog` keeps the full comparison from hiding the one under test. Each test of a refusal asserts its reason or follows a failure, so none passes for an unpersisted setting. |
| `BinlogDecoderTest` | Stricter. Its earlier cases are unchanged. |
| `AlterStatementIT`, `StoredExpressionIT`, `RowNumberingIT` | Intended, as strict. They lose values on purpose, and the last also requires the refusal. |
| `PartialFleetIT` | Intended, stricter: the state and progress must be unknown. |
| `RolloutServiceTest` | Intended, as strict. Saved restore ids replace the clocks, and an expected failure is now an assertion. |
| `StoreTest` | As strict: payload version 2 exists now, so the newer one is 3. |
| `SessionTest` | As strict. The result's details are compared with themselves, but the next assertion checks their text. |
| `EvaluationBudgetTest` | Stricter: a build must survive a crash at every version. |
| `ShadowBuilderTest` | Intended. A build of 0.1.0 starts again, as the changelog says, and must still have every row. |
| `MigrationStartTest`, `MigrationControllerTest`, `ConversionVersionTest`, `DroppedKeyValuesTest`, `SetColumnTest`, `StoredExpressionTest` | Intended. Only the cases of a primary below group version 3 are gone. Those for plans, numberings and rows that such a primary left remain. |

**Tests that had never been seen to fail.** One build had no CRC check, accepted a truncated event, rethrew parse failures, ignored missing GTIDs and reported no wait reason.
It failed the three rejecting tests of `VerifyingDeserializerTest`, all three cases of `ImportFailureIT.stopsAtDamagedBinaryLog`, and both `BusySourceIT.names*`.

**The indexed answer in `WHERE`.** The reviewer agrees with [that decision](../bugs/bug-indexed-between-omits-rows.md). A migration that adds an index must not change the rows of a `DELETE`, and of MySQL's two answers
the indexed one is exact. The mixed parameters below differed from MySQL by it only for `unindexed_bigint IN (1.5e18, ...)`, where MySQL also deleted 1500000000000000001.

## Checks

**Mixed parameters.** 91 statements of the kind that applications send ran 80 times each through Connector/J, with strings, integers, decimals, doubles, dates and NULL, on MySQL 8.4, 0.2.0 and this release.
A reused statement always answered as a new one. Where 0.2.0 agreed with MySQL and this release did not:

- Connector/J misread unsigned results, [now fixed except for products](../bugs/bug-prepared-result-has-wrong-signedness.md#a-string-or-null-beside-an-unsigned-column).
- `u & ~?` of a string and a fractional `? / ?` get the documented 1235. The first is right to refuse: MySQL clears every bit of `u`, and agreed only for 0 and NULL.
- A write that compares an integer with '' gets 1292. So it does in MySQL, unless another parameter's type makes MySQL prepare the statement again.

**On five nodes, through the router,** with no failure:

| Check | Result |
|---|---|
| Connector/J, mysql2 and PyMySQL change their parameter types through two killed primaries and two cut-overs | 5,896 updates, each read back exactly, and no error |
| 36 nested transactions with different handlers, through two failovers and a rewrite | None committed a part, and each retry committed |
| The revert of `ADD COLUMN` under 60,580 updates and three failovers | Rolled back for 'A' and 'a ' beside the default 'a', and completed once the value was the default |
| 9.99, a millisecond, '007' and the double 0.1, written during or after a narrowing build, with failovers | Each rolled the migration back or blocked it, and kept its value |
| A counter's revert on 0.2.0, during the rolling upgrade and after it, then a failover and a widening | No id was generated twice |
| The primary is killed during an import's final comparison | It starts again, completes with equal rows, and finds an unlogged change of a row that it had already compared |
| Five tables, two without a key, are added to an import under writes and two failovers | Equal rows and indexes after `--trust-binlog` |

The first attempt at the final comparison seemed to lose the unlogged change. The comparison of half a million rows had ended before the kill; the second attempt paused the source to be sure of the order.

**The fault workload** with the restored reverts passed 144 rounds of switchovers and killed replicas, 96 of them reverts, and `FaultBenchIT.keepsEveryPromiseUnderEveryFault`.

**Earlier reproductions.** All 56 scripts for bugs of SQL, migrations, rollouts, histories, imports and overload pass, as do six import scripts with `SET PERSIST` for `SET GLOBAL`. Without that change,
the scripts for a prepared XA transaction and a replicating source prove nothing, because the unpersisted setting alone refuses the completion, and the one for unrelated DDL never completes.
Those for reused GTIDs and a damaged log still reach their own errors.
