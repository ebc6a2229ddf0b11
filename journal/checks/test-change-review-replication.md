# Review of the changes to recovery, identity, consistency and versions

A model that wrote none of these changes read the changed tests from e264f3f8 to 1b441b78, and the product code of those areas. It then ran them as an operator would.

## Tests

| Class | Result |
|---|---|
| `RepeatedRecoveryIT` | **Weaker in one place, restored.** A new router still waits for a silent node before its first login, and the rewrite had removed both tests of that. `routesOnlyToNewestGenerationWhileBothServe` delays that node again. The other removed cases tested the ranking by use. |
| `GroupRecoveryIT` | **Weaker in one place, restored.** Its old members read the new generation from the shared file, but on separate hosts they keep a file without one, and retire durably. `retiresOldMembersDurablyIfTheirFileNamesNoGeneration` has the former assertions. |
| `TableFilesTest` | **Weaker, restored.** Half of its seeds read files without index partitions. No release writes large ones now, but data of 0.1.0 holds them. RocksDB's own writer now creates them, for those seeds and for one large file. |
| `UsageIT`, `ReportedIdentityTest`, `ReportedMembershipTest`, `GroupConfigTest` | Gone with their heuristics. `GenerationChoiceTest`, `ServingPolicyTest` and `MovedNodeIT` have the histories, and both expected failures are plain assertions there. |
| `MembershipScenarioTest`, `RetirementScenarioTest` | Intended, as strict: epochs no longer choose, and a suspension replaces the retirement on request. |
| `MovedNodeIT` | Stricter in its result. It tries one login instead of polling; `GenerationTrackerTest` and `RelaySessionTest` test the refusal without a race. |
| `BackupIT`, `GroupRepairIT` | Intended, stricter: writes on one copy must be refused. `node add` after a restore is now covered only through `GroupRecoveryIT`, which uses the same pending members. |
| `RollingUpgradeIT`, `ReleasedDataIT` | Intended: one release, with every assertion for it. A recovery by 0.2.0 beside another one is refused instead of ranked. |
| `NodeStorageTest`, `ContinuousRewriteIT`, `GroupReportTest`, `OpenFindingsTest`, `SafetyChecker`, `SameNameTest`, `DecoderFuzzTest`, `EvaluationBudgetTest`, `SessionTest` | Stricter. |
| `RangeVerdictTest`, `ExternalChangeTest`, `ExternalChangeIT` | As strict. Cases that needed an open now use a write that changes no row. The expected failure became `repairsDamagedVoterIfEveryOtherWasOnlyOpened`. |
| `PassProgressTest` | Its three cases moved to `CheckedIndexTest` with their code. Two assertions on coverage went with the method that could have changed it. |
| `RelaySessionTest`, `AuthenticatorTest`, `PasswordHashTest`, `SecretProtectionIT` | As strict for the one relayed plugin. The helpers skip reports of activity, and the test of those reports does not. |
| `MessageCodecTest`, `StoreTest`, `SimulatorTest` | As strict: the next unsupported version, and the same seeded defect in its new text. |
| `MigrationStartTest`, `MigrationControllerTest`, `ConversionVersionTest`, `DroppedKeyValuesTest`, `SetColumnTest`, `StoredExpressionTest`, `SnapshotTransferTest`, `TestLog` | Only the refusals below group version 3 are gone. Plans and rows that those versions stored are still tested. |
| `ClusterFixture` | A group of three gets three zones. Only the new `CopiedMajorityIT` has one. |
| `BackupFaultIT`, `GroupStateTest`, `HeldRequestsTest`, `PlanSequenceTest`, `FirstRangeScanTest`, `RepairArbiterTest`, the simulator's fixtures | New parameters only. |
| `ArchitectureTest`, `SeededDefect`, `Polling` (250fc28b) | As strict. The classes in `base` became available to every package except `replication`, and a rule against cycles is new. The timeout is unchanged. |

`bin/test-all` selects all 323 classes that Surefire and Failsafe selected before the modules. `ImportBenchmark` is the only other class with tests, and neither selected it.

## Bugs found by reading

Each test failed without its fix.

| Bug | Fix | Test |
|---|---|---|
| A router that knew a later generation kept its open sessions on the replaced primary, which acknowledged their writes. It compared generations only at an attachment, and left a primary only after a refusal or for a higher epoch. With lower epochs in the chosen generation, that never happened. | Every request compares the generation. One that is already on its way can still commit on the replaced primary. | `RepeatedRecoveryIT.routesOnlyToNewestGenerationWhileBothServe` |
| During an upgrade, a new router took the members from the upgraded nodes alone. If those had stopped, it ignored a node of 0.2.0 that joined later, even as the primary. | The members that a current node of 0.2.0 reports count too. | `GenerationTrackerTest.followsMemberOfPreviousReleaseThatJoinsAfterUpgradedNodeHasStopped` |

## Checks on real processes

Five nodes and a router ran on one loaded machine, each with its own copy of the cluster file. Four writers and four readers used the router throughout. Each read compared a counter with its rows.
At the end, every node had to hold each acknowledged write that the step promises to keep, no refused write, and pass `group check`. No scenario had a violation.

| Scenario | Also through a rewrite with a failover |
|---|---|
| A rolling upgrade from 0.2.0 during a postponed migration, with an emptied node, a backup, and checks under a primary of each release | yes |
| The recovery steps of 0.2.0, without copying the file, and then a restart of all nodes | yes |
| The restore steps of 0.2.0 with its backup, twice on different hosts | yes |
| A second recovery, after which a former majority restarts with outdated files | yes |
| Two recoveries that cannot write the cluster file, and one that must keep its comments | yes |
| A backup, two `node replace` and a restart while members are pending | yes |
| Routed reads while two replicas install snapshots, three times | yes |
| A group that 0.2.0 recovered twice, upgraded beside a stray member of each earlier generation | yes |
| A node of 0.2.0 that joins and is promoted while the only upgraded node is stopped | no |
| Three backups during 27 consecutive rewrites, one across a failover, and a restore | no |
| An unmounted `log/` on five, three and one node, during a migration | no |
| Old logs beside current tables, and the recovery that `status` advises | no |

These ran on the module split with both fixes, except the last two, which ran on 4c251501. The first four ran again on e4ef4dcd, which replicates events.

| Recorded history | Faults | Result |
|---|---|---|
| `quorate bench faults`, seed 7 on 4c251501 and seed 8 on e4ef4dcd | 20 and 70 | valid; 69,281 acknowledged writes |
| 71 clients against a model of their transactions, under continuous migrations | 16 | 165,147 operations, no violation |
| An upgrade from 0.2.0 with backups, a replacement and four restores | 45 | 66,024 acknowledged writes, no violation |

The reproductions of the fixed bugs in replication, recovery and the router showed none of them.

**Limits.** If the file is not copied after the second restore, two files name generation 1, and the group refuses requests until it is. The message names the remedy.
A script that resumes a migration on a lone restored node gets exit code 3, as documented, and needs `--single-copy`. Two of three `group check` runs during the upgrade test were `incomplete`,
under a fault every few seconds and continuous rewrites. Killed processes kept their page cache, so these checks say nothing about fsync.
