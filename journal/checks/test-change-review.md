# Review of fault tests that were changed after they failed

A model that wrote neither the tests nor the code read each change for lost strictness. It ran nothing. None of the five
touches a safety check; the four in the simulator concern its final liveness check ([bugs-replication.md](../bugs/bugs-replication.md)).

| Change | Result |
|---|---|
| `CrashTrigger` ignores calls on the apply thread. | As strict. It returns before it reads the manifest length, so the step is counted at the next call from a worker. |
| The simulated send window grew from 25 to 62 entries. | Acceptable. A window smaller than the load during one fsync cannot catch up in any implementation, a few hundred entries still fill it, and slow disks now stay slow during the check. |
| `trust-disk` is applied every 5 s instead of once. | Slightly weaker. It is applied only while the intact nodes are no sufficient set, but that is judged by the product's own trust states, so a readmission that stalls late in a run would be repaired instead of reported. |
| Runs with failing builds leave no node dead. | **Weaker.** It exempts every such run, also those in which enough nodes could still become ready, so liveness with both a failed build and a dead node is untested. The original failure is a real limit of P4, which docs/reference/guarantees.md states. |
| The replacement's retry interval is random. | **Not shown to be the test's own failure.** `quorate node replace` still retries at a fixed interval, and a switchover chooses its target without regard to failed builds, so the same cycle may be possible in the product. It would delay a replacement until its timeout and lose nothing. |

## Restored checks

| Check | Now |
|---|---|
| `trust-disk` | Applied at most once, when the faults end, as originally. |
| Failed builds with dead nodes | Generated again. The one exempt state: a migration is running, builds have failed on a minority of the voters, and only stopped voters could complete a ready majority. After 2 s in that state the simulated operator starts the stopped nodes, once in a run, and every migration must end within the usual 30 s. |

Seeds 0 to 349,999 pass, as do 677257 and 885933. Of the first 100,000, 8,872 use `trust-disk` and 1,733 reach the exempt
state; `SimulatorTest` requires both to occur. The fault schedule has changed since seed 288697 failed, so its pass does not
replay that failure.

A first version let the operator act only after the 30 s timeout, and failed 3 of 100,000 seeds (28931, 44601, 66204, in the
schedule before 07568f4). The wait itself left the stopped node about 2,000 entries behind. With a slow disk and the
scaled-down window, it replicated 73 to 88 entries a second against a load of about 66, too few to catch up in 30 s. With
the operator acting after 2 s, those seeds pass in that schedule.

A third model checked that version and found it still weaker in two ways: a decision stalled in the log was exempt too, and
later migrations ran with every node up. Its two corrections are applied: the primary must have applied its log up to the
start of the stall, and nodes are stopped again once the stalled migration ends, so the step can occur once for each
migration. Seeds 0 to 99,999 pass, with 1,866 such steps. It also approved the new assertion in `MembershipIT`.
`quorate node replace` now varies its retry interval, as the simulator does.

## The last exemption

A fourth model checked the result (e89abe4). The `trust-disk` step is as strict as the original. The migration check was still
weaker: the exempt state hid an unbounded wait that P4 does not allow, `repairAll` also resumed paused nodes, and each use
restarted the 30 s timeout. The exemption is deleted: all migrations must end within one timeout of 30 s while the stopped
nodes stay stopped.

| Fix in the product | Verdict |
|---|---|
| Repeat failed builds indefinitely | Not built. It never ends if the cause is permanent. |
| Roll back at once | Not built. A restart of one node would discard a copy of many hours. |
| Roll back after 5% of the elapsed time, and at least 5 s, unless paused or postponed | Chosen. The wait is proportional to the work at stake. |

## A response that overtook a connection reset

On 2 cores, `abortsTransactionWhoseConnectionWasReset` got no error in 2 of 5 runs. `ResettingProxy` delivered the request and
forwarded the response before it closed the sockets, so the statement rightly succeeded. The proxy now drops responses once it
has decided to reset. With 100 ms added before the close, the old proxy fails and the new one passes. No assertion changed.

## A race in the set-up of `FailedBuildIT`

The test once deleted a node's build directory before the node had removed the files of the reference table's migration. It now
waits for that removal. Another model read the change and found the fault and the assertions unchanged.

## The differential test, the property generators and `ListTable`

A model that wrote none of these read the changes from 1f74f4e to a91a609, and the author of the test corrected them in e645c1f.

| Change | Verdict | Now |
|---|---|---|
| MySQL runs without index access, because its indexes distinguish -0 from 0 | As strict. Quorate keeps its indexes and hints, and must match MySQL's table scan. | Unchanged |
| A seed ends early if MySQL crashes, in at most a tenth of the seeds | **Weaker.** Any driver error was ignored while MySQL was down, also one of Quorate in a concurrent seed. | Only a failed call to MySQL is ignored. |
| No `IS NULL` on a `NOT NULL` column | **Weaker.** Only the result type depends on the plan, but filters lost the predicate too. | Generated in filters |
| No `SELECT DISTINCT` of a `BIT` column | **Weaker.** Only the result type depends on the plan. | Compared as `column + 0` |
| With MySQL 9, no query with `RPAD`, `LOCATE`, `INSTR` or a nested quotient | **Weaker.** CI uses MySQL 9, so these never ran on either server, and nothing counted them. | They run. Only their rows may differ, in a bounded share of the statements. |
| A prepared result of MySQL that the driver cannot read is compared as text | **Weaker.** It discarded Quorate's prepared outcome, even an error. | Quorate must have returned rows. |
| Added later: where MySQL stores an invalid parameter, it must reject the literal with Quorate's error code | Acceptable. It is counted, bounded and documented. | |
| `RandomLayouts` and `RandomWriter` gained `ENUM`, unsigned and scaled types, prefixes and descending parts | As strict. No assertion changed, and every earlier type is still drawn, though less often. The model omits conversions between `ENUM` and numbers. | Unchanged |
| `ListTable` gained key, index and character set changes | As strict, but `ALGORITHM=COPY` made every one a rewrite, and the index audit ignored every SQL error. | All three methods run. An audit may fail only with error 1213 or on an unavailable node. |

The bound on version changes is 0.5% of the statements, about the share of one function, so it alone would not reveal a function
that is always wrong. `sql/conversions.sql` has fixed results for those functions.

## A change that was wrongly declared revertible

Seed 262527591 of `bench faults` failed P4 on a new entry of `LayoutChange`, which removes `AUTO_INCREMENT` from a column and allows
NULL. Rows inserted before its revert had NULL, so the revert rolled back, as docs/guide/migrations.md requires. That entry is no longer
reverted. No checker changed.
Another model read the reason and agreed.

## Hard links in `MigrationDiskSpaceIT`

The test failed once because a node seemed to keep a second copy of the table. One of about 70 repetitions reproduced it: the node was
killed after RocksDB had committed an ingest and before it had deleted the input files, so it ingested them again. Both sets of table
files were hard links to the same data, which the test added up twice. It now counts each inode once. A leftover checkpoint still fails
it, because that keeps the files of the dropped table. The first guess, files that a concurrent flush keeps alive, was wrong.
Another model read the change: the limits are the same, and counting inodes measures the space that is in use.

## The heartbeat of a repeated benchmark

A second `bench fleet` run on one group reported missed reads, because the first run's heartbeat row ended the wait for the
replicas to catch up. Each run now has its own row. Another model read the change: it affects only the set-up, and is as strict.

## Crashes that never let a verification finish

On new seeds, 2 of 30 runs of `matchesModelWhenAnIndexIsCopied` timed out. The test crashes the node at most 10 steps apart, and
verification on a snapshot, which only small tables use, starts again after each crash. In two reproductions the manifest held 342
and 389 abandoned verifications. The test first gave the node more steps after every 50 crashes. That was undone,
because it changed the crash schedule. Instead, only the first verification of a build now uses a snapshot; later ones use a checkpoint
and resume. The default seeds and six others pass with the original schedule. The long fault runs precede this change.
The numbers of the two seeds had not been recorded. Instead, 250 runs (seeds 5 to 1,250) passed at 537cb37. Verification now resumes
range by range in every mode (range-pipeline.md).

## Changes between releases 0.1.0 and 0.2.0

A model that wrote none of these changes read every difference from 537cb37 in the tests and in `workload`, and each later edit of a
new test. Changes that only follow a signature or add an assertion are not listed. No seed or fault schedule was changed to make a test pass.

| Change | Verdict |
|---|---|
| Differential: a parameter that only Quorate rejects shared a bound of 0.2% with another exemption | **Weaker** than 0.03%. Restored as `UNCHECKED_PARAMETER`; it occurs in none of the 8,920 statements of the default seeds. |
| Differential: an unreadable MySQL result made both servers repeat the statement as text, whatever Quorate had answered | **Weaker**: it could hide an error of the prepared statement. Quorate must again have returned rows. |
| `FaultBenchIT` was not changed when range locks removed the line that its stale-scan defect deleted | **Broken**: the defect could not be applied. It now makes `LockingCursor` ignore unapplied writes, and the same two promises are violated. |
| Differential: MySQL 8.4 replaces 9.6 | Stricter. The exemptions for version changes, accepted conversions and error 3854 are gone, and all others are bounded. |
| Differential: `OTHER_ROW_ERROR` rose from 0.1% to 0.2%; error 1235 is at most 5% of all statements, not of the compared ones | Accepted. The first was unbounded in 0.1.0 and is 0.04% on the default seeds; the second is 3.2%. |
| Differential: rare syntax and random type conversions may each get error 1235 in 15% | Loose, but the first test is new (12.1%) and the second had no bound. |
| `TestSession` accepts a smaller scale from `IF` and `CASE` | The product changed. The recorded values are still compared exactly. |
| `SET` columns, `FOR UPDATE OF` and `auto_increment_increment` are no longer refused | The product changed. |
| `SessionTest`, `TransactionTest`, `EarlyAcknowledgementTest`: a deposed primary refuses its sessions' reads, and a replica accepts only `READ LOCAL` | The product changed. The former assertions run on new sessions. |
| `ShadowBuilderTest` corrupts the build before the read-back, in five ways instead of one; the property test drops the checkpoint mode and adds exports | More kinds of damage, but a shorter window, because the product changed: a range is verified once, soon after its copy. A wrong write to it after that is left to the consistency check and to `detectsDroppedTombstone`, which passes. |
| `RemainingTimeEstimatorTest`: the rate limit covers the whole build | The product changed; the expected value is now exact. |
| `CompactionDeferralTest` is deleted | So is its class. |
| `ApplyLoopTest` loses its early acknowledgement case | `CommitRepliesTest` has it, with real payloads. |
| Simulator: the production `DiskPolicy` trims, snapshots arrive file by file with their build, and `MigrationController` decides | As strict. The three retention sizes, the coverage floors and the 15 seeded defects are unchanged. |
| `DiskFaultScenarioTest` bounds a refusal by 600 ms, not by two primary timeouts and 100 ms | Stricter. |
| `BackupIT` resumes a restored migration, `OperatorCommandsIT` reverts with `--no-postpone-cut-over`, `ClientConnectionTest` refuses a request only after its wait | The product changed, and the new behavior is asserted. |
| `CredentialsTest` lets `ca.jks` be public | It holds only certificates. |
| `BackupIT`, `DefinitionCodecTest` and `StoreTest` use the next format version as the unknown one | As strict. |
| `LargeEntryTest` undoes one more flush; `SharedKeyspaceTest` gains a case; `DiskPolicyTest` follows the deletion of builds before a snapshot | As strict. The first had sometimes set up a store that needed no redo file. |
| Benchmark: the limits hold for 60 s after the cut-over instead of 3 s, every running node must have the new layout, and a late generator voids the run | Stricter. `FailureScenariosIT` keeps 3 s. |
| Benchmark: missing rows and failed reads are judged by the process that writes | As strict on one machine. A remote reader's missing row is also excused by a delete that is sent before its report arrives. |
| `AlterTableTest` expects a rewrite to keep an unchanged index | The product changed. The property test runs both a copied and a kept index. |
| Differential: an unreadable `SET` result is treated as an unreadable `ENUM` result | As strict; it shares that bound. |

## Later changes before release 0.2.0

Another model read the differences from e017510 in the same way, and each later edit of a test that was added since. It wrote none
of the changes in this table.

| Change | Verdict |
|---|---|
| `GroupCheckIT` expects a minority with extra rows to be quarantined, not only reported | The product changed; the rows still survive, and are now restored to every node. **Weaker** in one way: nothing checked any more that dropping the table ends the finding. Restored as `endsFindingOfExtraRowsOnceTheirTableIsDropped`. |
| `GroupCheckIT` repeats a switchover, and `TableDamage` a `DROP TABLE` | As strict. Both are setup steps, during which a quarantine can depose the primary. |
| `RollingUpgradeIT` waits until every node serves the new layout | The test was wrong: it could switch over to a left-out node, which must be refused. The wait is one more assertion. |
| `ManyRewrittenTablesIT` accepts at most 98 column families instead of exactly 98 | **Weaker**, and its commit gives no reason. Accepted, because the promise is the upper bound and `SharedKeyspaceTest` asserts the exact count. |
| Simulator: clients use the production commit pipeline | Stricter. An acknowledged write must still be committed, and now a refused one must have no effect and a deposed primary must reply within 1.1 s. The seed count and coverage floors are unchanged. |
| `MigrationSequencePropertyTest` draws another change instead of one that leaves a hidden key | As strict, since that change was refused before. Hidden keys under random crashes therefore have no property test, only `HiddenKeyIT`. |
| `AlterTableTest`, `DumpCheckerTest`, `syntax.sql`, `queries.sql`: other examples of unsupported features | The product changed. |
| `StoredExpressionTest` no longer writes a string with an offset | The product changed: that write is error 1235, which `generated-columns.sql` asserts. |
| Differential: an `ALTER TABLE` may affect either no rows or MySQL's count, unless it has `ALGORITHM=COPY` | **Looser**, and not counted as an exemption; before, the count had to be 0 whatever MySQL gave. Accepted, because `reportsAffectedRowsOfAlterTableAsMysql` compares the counts of a list of changes. |
| Differential: a quarter of the tables have no primary key, and keys are dropped; `museum.sql` replaces `blog.sql` | A wider workload, so each seed gives other statements. No bound of `Exemption` changed. The new `SafeUpdatesRun` allows 5% of additional refusals and no additional acceptance. |
| `EarlyAcknowledgementTest`: two statements answer before the apply | The product changed. The values are the same, and the next read must still wait. |
| `CutOverDeciderTest` grants grace to a node that needs 50 ms; `GroupProgressTest`, `RemainingTimeEstimatorTest` and `ActiveLoopCountTest` have other constants | The product changed. The expected values are still exact. |
| `BuildScaleTest` has a timeout of 1,800 s instead of 600 s, and allows 80 files instead of 60 | Accepted: the rewrite has 13 times the rows, there are eight faults instead of six, and there are new bounds. |
| `ReadGateTest` replaces `FirstReadGateTest`: a returning replica may be 250 ms behind instead of 100 ms, and its wait has no timeout | The product changed. `RestartBacklogIT` is stricter. The defect in `FaultBenchIT` now disables both conditions of the gate, so only the unit test covers the barrier alone. |
| `RepairLeaseTest` and `RegularExpressionProbesTest` are deleted | `RepairArbiterTest` has the first one's case, and patterns are now compared with MySQL. |
| `StoredExpressionRun` accepts an error for a printed definition if MySQL gives the same | As strict. |
| `ImportIT` passes `--json-as-text`; its source's writers repeat after any error without a code | The product changed: by default such documents stop an import. The writers talk only to MySQL. |
| Load generator: 64 concurrent handshakes for writers and 4 for readers instead of 32 for both; readers of a failed node spread evenly; two remote readers send all reads | The rates, limits and open-loop latencies are unchanged, but the client is easier on a failover. Compare releases only with one generator. |
| Load generator: `--standby-connections` | **An easier workload**, off by default. The reports of migrations and failovers now record it. |
