# Test coverage of known pitfalls

Mistakes that other failover and online schema change systems have made, and the test that would catch each here. The
audit read the tests; it did not seed a defect for each row. Layers: **S** simulator, **R** randomized property test,
**U** unit test, **P** process test, **B** `quorate bench faults`. Long method names are cut to a prefix.

## Failover

| Pitfall | Tests | Not covered |
|---|---|---|
| Waiting for a dead, paused or lagging replica | S `commitsWithoutDeadAndStalledReplicas`, `replacesFrozenPrimary`; B `kill_primary_and_replica`, `pause_replica`, `kill_primary_with_apply_lag` | |
| Writing or promoting without a majority | S `refusesWritesAndFailoverWithoutMajority`; P `refusesWritesAndFailoverWithTwoNodes`; B `kill_majority` | |
| Preferring a longer log of an earlier epoch | S `prefersLaterEpochToLongerLog`; B `longer_log_of_earlier_epoch`† | |
| Committing an earlier epoch's entries by counting copies | S `commitsInheritedEntriesOnly`; B `successive_uncommitted_tails` | On processes, inherited entries are committed and replaced, but the one order of messages that loses data cannot be forced |
| Applying a cut-over before it commits | S `appliesNoUncommittedEntryOnReplica` (a plain entry); B `isolate_primary_with_replica` around a cut-over | |
| Serving the old layout after a restart or restore | S `servesNoReadAfterRestart`; P `neverServesOldLayoutAsPrimary`; B `old_disk`, `old_disk_in_majority` | |
| A deposed primary that keeps answering | S `deposedPrimaryNeitherAcknowledgesNorConfirms`; B `pause_primary`, `isolate_primary` | |
| Discarding received log at a restart | S `keepsReceivedLogAndTrustAcrossRestart`; B `kill_all` | |
| Answering before fsync | S `recoversFromPowerLossWithTornTails`; R `PowerLossTest`, which also drops files whose directory was not fsynced† | |
| Confusing a torn tail with damage | R `PowerLossTest`; U `distinguishesDamageInLastSegmentFromTornTail`; B `torn_log_tail` | |
| Voting with a damaged log, or installing a damaged snapshot | S `remainsStaleAcrossRestarts`; U `discardsCopyWithDamagedFile`; P `damagedFilesAreRepairedFromPeers`, `damageFoundByReadIsRepaired`; B `damaged_log`, `old_tables_in_majority`† | |
| Retrying a failed fsync | S `acknowledgesNothingWhoseFsyncFailed`; U `acknowledgesNothingAndDoesNotRetry`; P `failedFsyncStopsPrimary`; R `recoversNothingThatAFailedFsyncLeftInThePageCache`† | A file system without direct I/O has no such protection |
| A primary that stays with a stalled or full disk | S `stepsDownWithoutItsDisk`; P `primaryStepsDownWithoutItsDisk` | |
| Asymmetric or partial partitions | S `keepsPrimaryThatOnlyAMinorityHasLost`; B `drop_messages_from_primary`, `drop_messages_to_primary`, `partial_partition` | |
| A link that carries only small messages | S `stepsDownWhenHeartbeatsPassButEntriesDoNot`; B `drop_large_messages_from_primary` | Both drop whole messages, not TCP segments |
| Repeating a write whose response was lost | S `keepsOutcomeUnknownWhenRepliesAreLost`; P `RouterConnectionResetIT` | |
| A cool-down that blocks the next failover | S `failsOverAgainAtOnce`; B `kill_two_primaries` | |
| A manual promotion concurrent with an automatic one | S `refusesSwitchoverForOutdatedEpoch`; B `concurrent_promotions` | |
| Simultaneous failovers behind one router | P `keepsConnectionsWhenThePrimariesOfAllGroupsFailTogether`\*, `refusesOnlyGroupWithoutMajority`; U `refusesOnlyRequestsOfGroupThatExhaustsItsHoldMemory` | |
| Groups competing for one disk's fsyncs | S `sharesOneFsyncAmongTheWritesOfABatch`, within one group; [fleet runs](../fleet-runs.md) with many groups on each disk | No automated test; it affects speed only |

## Schema changes

"Model" is `ShadowBuilderPropertyTest`, which compares every index with a reference model after random writes and crashes.

| Pitfall | Tests | Not covered |
|---|---|---|
| A write in flight at the start escapes both the scan and the change capture | R model; P `keepsWritesOfTransactionThatIsOpenFromBeforeTheStart`; B every migration starts under load | |
| A copied row overwrites a later update or delete | R model; B, shown to fail by `detectsDroppedTombstone` | |
| An update moves a key across the copy position | R model updates key columns; P `runsAllKindsOfChangeTogether` | |
| Progress is durable before its data | R `matchesModelWithCrashAfterEveryDurableStep`; U `fsyncsEachFileAndItsDirectory`†; P `finishesCopyUnderConstantRestarts` | |
| A read error ends the scan as if it were complete | U `refusesDamagedBlock`, `rebuildsAfterVerificationMismatch` (an extra row), `failsInsteadOfEndingScanAtUnreadableBlock` | |
| A new unique index or collation drops rows | R model; P `keepsDuplicateWrittenJustBeforeTheCutOver`, `acceptsEitherARacingDuplicate`, `refusesCollationThatMakesUniqueValuesEqual`\* | |
| Replay out of order reports a false duplicate | R model swaps unique values within a transaction | |
| Values are truncated, or NULL is coerced | R model; P `convertsColumnsAsMysql`, `waitsOnConflictsAcrossAFailover`, `rollsBackRevertIfALaterRowDoesNotFit`\* | |
| Conversion differs between copy and replay, or between nodes | P `runsAllKindsOfChangeTogether` (reordered `ENUM`), `givesCopiedAndConcurrentRowsOneCurrentTimestamp`\*, `convertsInTheSessionTimeZone`\*, `convertsConcurrentWritesInTheTimeZone` | |
| The scan and the store sort keys differently | R `ordersKeysAsTheirValues`, model with collated and composite keys | |
| Renamed columns are mapped by name | R `keepsRowValuesThroughSuccessiveChanges`; P `keepsValuesOfColumnsThatSwapNames`\* | |
| The `AUTO_INCREMENT` counter drops, or id 0 is renumbered | P `keepsAutoIncrementCounterAndRowWithIdZero`\* | |
| A write commits to the replaced table | U `rejectsWriteForSupersededLayout`; B checkers P1 and P4 | |
| A reader sees a partial swap | P `failsAndMixesNoRead`; B, shown to fail by `detectsTwoStepTableSwap` | |
| Change capture stops after an abandoned cut-over | U `isNotReadyWhileDuplicateWrittenAfterVerificationExists`, `startsNewRoundAfterLostMajorityOrTimeout`, `rejectsCutOverThatFollowsAPauseAndKeepsCapturingWrites`; B faults around the cut-over | |
| Other DDL changes the table during the copy | U `queuesMigrationsOfOneTable`; P `plansQueuedMigration` | |

\* Added by this audit, as was `drop_large_messages_from_primary`.

† Shown once to fail with the protection removed. Without direct I/O, 17 cases of `PowerLossTest` failed, and 38 without the
directory fsyncs. With logs compared by index only, a node stopped at a truncation below its commit index, and the run failed
for lack of a primary.
