# Review of the changed tests and promises of 0.2.0

A model that wrote none of the fixes read every removed or changed line of the tests, the workload and the manual from 6b45cd6 to 85531bad.

## Tests

| Class | Result |
|---|---|
| `GroupCheckIT` | **Weaker in one place, restored.** 8d5893ad moved a wait before the check that the primary has every row when the repair ends; that check comes first again. Otherwise stricter: it requires a damaged primary, and one repair instead of two. No test reads the returning node before its comparison. |
| `DiskFaultScenarioTest` | **Weaker than its first form.** No test of 6b45cd6 changed, but b878e97c turned the expected failure "recovery completes beside nodes without tables" into "it is refused and names them". No test covers the recovery after they are stopped, because the simulator forbids a loss. On real processes it was refused, and succeeded after the stop. |
| `DiskFaultIT` (23678cd0) | Intended, as strict. A node without tables keeps its vote, and a new test requires the acknowledged rows from it. A damaged log must still make it stale. |
| `ReadGateTest` (2fcaea34) | Intended, as strict. After 60 s the new limit of 30 s would refuse the read without the required snapshot; after 20 s it does not. |
| `ImportFailureIT` (b9ff603e) | Intended, as strict. A repeated `start` now compares every row, which would hide the comparison under test. |
| `MigrationRun` (5671e0c8) | As strict. The wait for a primary is bounded and precedes only the decision to resubmit. No measurement or limit changed. |
| `MigrationControllerTest` | Intended, as strict: the grace period is at most 60 s in every case. |
| `RelaySessionTest` | Intended, stricter: error 1180 must also close the connection. |
| `StatementScannerTest`, `DecoderFuzzTest` | `isRollback` was removed, and `RelaySessionTest` has its cases. The fuzzer's new assertion on `findKillTarget` shows in effect only that it does not throw, as the old one did. |
| `TestEngine` | Intended. The product's `SessionSchemaLock` now takes the holds that this fake took. |
| `RandomRun`, `NodeReplacement`, `SimulatedGroup` | Stricter: no limit on pending writes, a fixed retry interval and the original window. The new allowance of 8 unsynced windows equals the product's with a heap of 1 GiB. |
| `BackupIT`, `RollingUpgradeIT`, `BuildScaleTest`, `ManyRewrittenTablesIT`, `LeftOutNodeIT` | Stricter: more releases, restored limits, and assertions that no longer depend on a condition. |
| `MigrationSequencePropertyTest`, `ModelTable`, `RandomAlterations`, `RandomWriter` | Stricter: they now generate hidden keys and moved keys. |
| `GroupViewBuilder`, `FakeGroups`, `InMemoryRolloutStore`, `RolloutServiceTest`, `OpenFindingsTest`, `QuarantineDecisionTest`, `RangeVerdictTest`, `RepairArbiterTest`, `PeerFixture`, `SimulatedMigrationDriver`, `RouterConnectionResetIT`, `TestLog` | Mechanical. |
| `FullDiskIT`, `MysqlServer` (4f49a97d) | Only additions: a test, and the deletion of a stale lock file before a start. |

## Promises that became weaker

The text now states an exception that the product already had:

- **Disk for a rewrite:** "up to twice the table" is "about twice, and more for a new key order", and a disk of three times the data may not suffice.
- **Unknown outcomes:** "a router resolves this" has three exceptions, which clients.md already had.
- **Combined changes:** "any changes" excludes two pairs, which sql.md already refused.
- **Zones:** a zone with half of a group is refused only by `group create`; later it is a warning.
- **Exit code 4** also means unfinished work, and a primary steps down on a **full disk** only if its log cannot be written.
- **Drain:** an automatic promotion may choose a drained node.
- **Connector/J** can throw on a cached `SELECT *` of any table, as it does against MySQL.
- **Differences from MySQL** gained four entries: DDL with an invalid name, the `AUTO_INCREMENT` gap of a duplicate row, when a select list is evaluated, and the repeated hour of daylight saving.

A fix added a refusal or a limit:

- **`group recover`** is refused only beside a majority that is not stale, where the text said any majority. It now needs nodes without tables to be stopped first.
- **`group repair`:** a returning node refuses reads only "from shortly after its return", although only nodes that agree with the chosen one should serve. A node with disputed rows no longer catches up by snapshot without an operator.
- **Damage:** if all nodes are corrupt, one whose compaction failed applies no writes. A node with an unreadable disk does not start.
- **Replicas,** left-out ones included, refuse reads after 30 s of lag or silence, and a node that serves no reads refuses logins.
- **Migrations:** expensive expressions can restart and then fail a build; checks of a new unique key can slow writes; a second migration can wait for left-out nodes; an identical statement can get 3572 instead of attaching; a queued one rolls back after a rename; row numbers can exceed a size limit.
- **Upgrade:** three kinds of change get 1235 below group version 3, and some running builds start again.
- **Transactions** get 1213 after a rename, 1412 in a newer table, and sometimes a second 1213 after a failover. Only one of over 1 MiB may use the last eighth of their memory.
- **Full disks:** index entries and tombstones count, so smaller writes and deletions get 1021.
- **Rollouts:** a halted one holds later ones of its table, its retry can be refused, and a control of all groups needs a coordinator.
- **Connections:** pipelined commands can get 1041. A cluster file has at most 977 routers instead of 1,023, which only the changelog states.

At 85531bad, three expected failures are missing from the README's known issues: [many expensive entries](../bugs/bug-like-in-new-check-stops-group.md),
[`FLOAT` defaults](../bugs/bug-import-rounds-float-default.md) and [parts of a transaction](../bugs/bug-import-shows-part-of-transaction.md) in an import.

## The testers' scripts that do not exit with 0

Each ran on 85531bad with and without its control, and so did an adapted copy. Every copy passed, so none of the four bugs shows.

| Bug | Why the script does not pass | Adapted copy |
|---|---|---|
| recover-accepted-with-majority | The recovery is refused with exit code 3, and the script then waits for a primary. Its control passes. | After `trust-disk`, all 100 rows remain. |
| schema-subquery-skips-read-checks | A node that serves no reads refuses the login with 1290, in the control too. | A restarted replica gives the new layout or refuses the login. On connections that were already open, a deposed primary answers both forms with 1290. The copy fails on 6b45cd6. |
| attach-ignores-time-zone | The statement gets error 3572, which the script does not catch. Its control passes. | Both statements get 3572. After a cancellation they give the right time and database. |
| two-routers-share-connection-ids | It opens connections until both routers issue the same offset in their ranges, which now start at random. It was stopped after 500 connections, in the control too. | The ranges differ, and of 100 connections `KILL` ends only its target on each router. [A rare duplicate](../bugs/bug-routers-share-connection-ids.md) remains possible. |

# Second review, from 85531bad

Another model that wrote none of the fixes read every changed test line and the manual's changes up to a6f35a10.

| Class | Result |
|---|---|
| `ServerPair`, `Exemption` | **Weaker, tightened.** `UNCHANGED_ROW_COUNTED` covered every upsert, although those of a `NOT NULL` column had been exact. It now needs a nullable column. MySQL 8.4 does count an update from NULL to NULL if the column has another default. |
| `SafeUpdatesRun` | **Weaker, tightened.** It tolerated any acceptance that matched none of three rows, and now only `BETWEEN 1.5 AND 1.5`, which was not generated before. MySQL refuses that on a secondary key. It accepts it on the primary key, which the manual had as its example. |
| `MysqlDifferenceTest` | **One case dropped, restored** in `generated-ids.sql`: the upsert after id 123. Another now asserts error 1869 instead of MySQL's answer, which does apply a row to an unrelated one. The latin1 cases moved to `StatementDifferentialIT`. The rest assert the same values. |
| `ImportFailureIT` | Intended. A part of a transaction still fails the test, but it expects error 1205 or 1213 where the expected failure asserted the earlier state. The `FLOAT` test is stricter. |
| `CutOverTest`, `ReplayLimitTest` | Intended, with narrower conditions than the expected failures: the numbering ends after a stall timeout, and a request is stopped only if it was computing. `RowNumberingIT` and `FatalRequestIT` test both with the real settings. |
| `WriteHoldTest`, `StatementEffectTest` | As strict: the same values and limits. |
| `EvaluationBudgetTest` | Intended. Many small entries must now keep the build and delay replies, instead of discarding it; no assertion bounds their share of apply time. The discard after one costly entry is now an expected failure of the opposite assertion. |
| `ConversionVersionTest` | As strict. Its expected failure is a plain test in `DroppedKeyValuesTest`, on a plan from the real planner. |
| `TransactionTest` | Intended, as strict. MySQL keeps the isolation level across `BEGIN`. |
| `FaultRound`, `FaultBenchIT`, `TableDamage` | Stricter: a longer fault, a smaller seeded defect, and retries after fewer errors. |
| `DataStatementGenerator`, `ExpressionGenerator`, `DifferentialRun` | More forms. MySQL now gets a prepared `INSERT IGNORE` as text, and Quorate still gets parameters. |
| `NodeUsage` | Intended. The benchmark's disk figures omit the new space reserve, of up to 256 MiB. |
| `GroupCheckIT`, `RecoveryFixture`, `DiskFaultIT`, `DiskFaultInjector`, `ShadowBuilderTest`, `StatementScannerTest`, `RollingUpgradeIT`, `ExhaustedDiskIT`, `TableFilesTest` | As strict, with more cases. |
| `DecoderFuzzTest`, `RelaySessionTest`, `LoginCollationTest`, `RepairArbiterTest`, `MigrationStartTest`, `SnapshotBuildIT`, `CommitRepliesTest`, `GroupViewBuilder`, `FakeGroups`, `ClusterFixture`, `TestGroups` | Mechanical, or additions. Every other class has only additions. |

The new tests were read for races, and none was found. Those with sleeps or time limits in `WriteHoldTest`, `EvaluationBudgetTest`, `CutOverTest`, `RelaySessionTest`, `TableLockTest`
and `ShadowBuilderTest` passed three times with four JVMs on two cores.
With 200 seeds instead of 20, `SafeUpdatesRun` fails on the [known](differential-tolerances.md) `id < 1.5 OR id >= 2`.

## Promises that became weaker

- **`group repair`:** a node that is not yet compared serves until a majority is compared, and nodes over 2 s behind count as absent. The promise was that only nodes that agree with the chosen one serve.
- **Cut-over:** a second attempt may hold writes for 500 ms and twice the commit latency, which exceeds the former 1 s if commits take over 250 ms. Later attempts no longer double.
- **Rollback:** a migration whose builds have failed on a majority now waits 5% of its elapsed time.
- **Backup:** a copy is kept, with a warning, if the new second check is incomplete.
- **Stated for the first time:** a hold of 5 s instead of 2 s for an imported table without a key; differences from MySQL in `BigInteger` parameters, invalid dates and
  `sql_safe_updates`; the witness directory of a node that is started by hand.
- **New refusals and aborts:** 1213 or a closed connection for a transaction that blocks a numbering; 1205 or 1213 in an unfinished import; 1412 after `SHOW CREATE TABLE`; 1235 for invalid UTF-8 in a text
  function; 1317 after two lost nodes instead of three; `drain` and membership changes beside full nodes; replies delayed by up to 10 s during a build with costly expressions.

The promises of [`group repair`](../bugs/bug-uncompared-node-serves-during-repair.md) and of [backups](../bugs/bug-backup-confirmed-without-second-check.md) were restored later.
Those on [damage and full disks](damage-and-full-disk-promises.md) keep their exceptions.

## Changes up to 46ebdaf

Three other models, which wrote none of them, read these.

| Class | Result |
|---|---|
| `MigrationRun` (f775f6ca) | As strict. Only the query that decides on a resubmission is repeated. |
| `AbsenceIT` | Wrong before, and as strict. It failed once because its node had never flushed a table, and so had none to delete. |
| `DroppedKeyValuesTest` | Only its fixture changed. |
| `RepeatedRecoveryIT` (46ebdaf9) | **Weaker.** A correct assertion became an expected failure, as [a cost of that fix](../bugs/bug-abandoned-recovery-captures-routers.md). A second fix restored it. |

## Changes after 445575f

Models that wrote none of them read these.

| Class | Result |
|---|---|
| `FullDiskIT` | It timed out twice at a load average of 140, because it starts a command for each megabyte. Its timeout now applies to each megabyte, with a new bound on their number: **weaker in time**, stricter in bytes. |
| `DiskFaultIT` | The same assertions. A status may take longer than 1 s. |
| `RepeatedRecoveryIT` | Stricter on nodes. It **no longer has a router beside two writable sole members**, because one now retires. |
| `RetirementScenarioTest` | Its ranking cases moved to `ReportedIdentityTest`, and two changed with the design. |
| `EquivalentStatements` | **Too wide, narrowed.** A second reviewer reproduced MySQL's contradiction for each form. For `TIME` lists with a date, either of MySQL's answers passes. |
| `ServerPair`, `Exemption` (5b6009d) | Stricter, although error 1235 may total 5.3% instead of 5%. |
| `EvaluationBudgetTest` | Stricter. Below group version 3 it expects a crash to discard a build with deferred rows. |
| `TransactionDifferentialIT`, `AlterTableTest`, `syntax.sql`, `DefinitionCodecTest`, `TestSession`, `conversions.sql` | Intended, as strict. |

## The change of 08203de7

A model that did not write it found `ImportFailureIT.stopsAtTransactionsThatWereNeverLogged` **weaker**. The old test had a race: the source itself reports the GTIDs to a binary log reader
that is still connecting, with another message. 08203de7 accepted both messages, so the test could pass without `UnloggedGtidMonitor`.
As that reviewer proposed, it now waits until the source's process list shows both readers of this import waiting for events, and asserts the monitor's `never had: gtids=`.

## Three changes to migration tests

A model that did not write them read these.

| Class | Result |
|---|---|
| `EvaluationBudgetTest` (b5461c3a) | Accepted, but its **backlog was smaller**. A second case restores the entry with 49 times the rows. Only one in 50 of those is costly, because the test now drains them. |
| `CutOverDeciderTest` (0ad4fc1a) | The removal is justified, but its replacement was **less strict**: nothing tested the delayed start of a build or its bound of 2 s. `CatchUpDelayTest` now tests both. |
| `DroppedKeyValuesTest` (4fb72978) | Its changed assertion is stricter. |

## Restore ids and recoveries by earlier releases

Recorded by their author. No assertion changed.

| Class | Change |
|---|---|
| `PartialFleetIT` | Passes null for the new `expectedRestoreId`. |
| `FakeGroups` | Checks that field as a primary does, and has a request listener. |
| `RollingUpgradeIT` | The cluster's start moved to a method that a new test shares. |

## Changes from b1ae26fc to e8da9016

A model that did not write them read these.

| Class | Result |
|---|---|
| `ExternalChangeIT` (15399b22) | The old test was right for its scenario; [a fix](../bugs/bug-snapshot-settles-no-majority.md) gave up that automatic repair. The new one is as strict on rows, and also requires the refusals. |
| `ImportFailureIT` (b1ae26fc) | Stricter: it requires the monitor's own message again. |
| `NodeStorageTest` (e7e7a68c, e8da9016) | **Weaker,** with the fix that was undone; the expected failure asserted the right value. dd014891 requires the refusal and unchanged files again, but not for an exchanged `log/` or beside a damage marker. |
| 3bb7cf86 | It changed no test and added none. `BigintComparisonTest.roundsColumnForListThatIsNotConstant` now fails without it. |

The tests of 95af7e5e and fa9e995a fail without their fixes.

## Changed with the version comment and the length rules

A second model read the first and wrote the second.

| Class | Change |
|---|---|
| `StoredYearUpgradeTest` | Three expected failures are plain assertions. `printsDefinitionThatAcceptsTheRowsOfAnOldTable` expects the version comment after `year(d)`. |
| `WriteSizeEstimatorTest` | The expected failure with `HEX` is a plain assertion with a tighter bound. One with `REPLACE` replaces it. |

## Stalled tables in the status

Recorded by their author. No assertion changed: `GroupViewBuilder` and `ReportedIdentityTest` pass the new field `tablesStalled`.

## Expected failures of SQL expressions

Recorded by their author. `BigintComparisonTest.roundsNoColumnForConstantSubquery` and `RareStatementTest.computesNoDifferenceOfNumbersBeyondTimeRange` lost their `ExpectedFailure` wrappers, and assert the same values.
So did `RareStatementTest.comparesYearWithAssignedTwoDigitYear` and `reportsInvalidDateOfInsertSelectAsInvalidData`, which also assert more cases.

## Storage ids of another owner

Recorded by their author. No assertion changed. `NodeStorageTest.keepsTablesThatWereExchangedForOneStart` creates the other node's tables as that node,
and `ReleasedDataIT.archivesTheDataOfThisBuild` leaves the storage ids out of an archive, because a node refuses a directory of another owner.

`EmptyScanTest.skipsAssignmentOfColumnBeforeFalseVariable` lost its expected-failure wrapper with the fix, and asserts the same value. `HeldRequestsTest.sendLargeQuery` gained a parameter
for new cases; its existing caller sends the same bytes.

## Reloads without the version comment

A reviewer found that the version comment selects the old rules by itself, so three tests of `StoredYearUpgradeTest` no longer covered the rewrites of `PortableExpression`.
`printsDefinitionThatAcceptsTheRowsOfAnOldTable`, `printsConstantsWithTheirOldMeaning` and `reloadsListWithInvalidDates` now run with and without the comment, with the same assertions. A second model read them and found them stricter.

## Review of the changes from e8da9016 to d6916364

Five models that did not write them read the changed tests, without running them. They found no weakened assertion, and the lost coverage above.
The old `SAVEPOINT` case of `RelaySessionTest` was wrong, because it required the bug. `UsageIT.submitPostponed` gained an id parameter.
No test sends a `START` with an outdated `expected_restore_id` to a real node.
