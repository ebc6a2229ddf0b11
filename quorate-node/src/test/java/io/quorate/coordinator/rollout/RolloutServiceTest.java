package io.quorate.coordinator.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.LossClassifier;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationApi.Action;
import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.admin.migration.RolloutApi;
import io.quorate.cluster.status.Problem;
import io.quorate.platform.HostLoad;
import io.quorate.testing.ExpectedFailure;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RolloutServiceTest {
    private static final List<String> GROUPS = List.of("g1", "g2", "g3", "g4", "g5");
    private static final Instant RESTORE_TIME = Instant.parse("2027-01-01T00:00:00Z");
    private static final TableResolver TABLE_RESOLVER = (_, statement) ->
            Arrays.stream(statement.split(" ")).skip(2).limit(1).collect(Collectors.toSet());
    private static final String LOSSY_STATEMENT = "ALTER TABLE t MODIFY price DECIMAL(10,0)";
    private static final String TABLE_WITH_FRACTION = "CREATE TABLE t (price DECIMAL(10,2))";
    private static final LossClassifier LOSS_CLASSIFIER = new LossClassifier() {
        @Override
        public Optional<String> findLossyColumn(String database, String statement, BinaryOperator<String> reader) {
            return Optional.of("price")
                    .filter(_ -> statement.equals(LOSSY_STATEMENT)
                            && reader.apply(database, "t").equals(TABLE_WITH_FRACTION));
        }

        @Override
        public Optional<String> findAddedColumn(String database, String statement) {
            return Optional.of("c").filter(_ -> statement.contains(" ADD c "));
        }
    };

    private final InMemoryRolloutStore store = new InMemoryRolloutStore();
    private final FakeGroups groups = new FakeGroups();
    private Instant now = Instant.EPOCH;
    private RolloutService service = startCoordinator();

    @Test
    void startsOtherGroupsWithinLimitAfterCanaryCompletes() {
        startRollout(1, 3, false);
        assertRunningGroups("g1");

        groups.finishBackfills("g1");
        assertRunningGroups("g2", "g3", "g4");

        groups.finishBackfills("g3");
        assertRunningGroups("g2", "g4", "g5");

        groups.finishBackfills("g2", "g4", "g5");
        assertState(State.COMPLETED);
        assertThat(store.listUnsettledRollouts()).isEmpty();
    }

    @Test
    void estimatesRemainingTimeFromConcurrencyLimit() {
        startRollout(1, 2, false);
        groups.finishBackfills("g1");
        assertRunningGroups("g2", "g3");

        // Two halves and two whole groups of 1 s each remain, two at a time.
        assertThat(service.showRollout("m1").etaSeconds()).isEqualTo(1.5);
    }

    @Test
    void resumesOnAnotherCoordinator() {
        startRollout(0, 2, false);
        groups.finishBackfills("g1");

        service = startCoordinator();

        assertRunningGroups("g2", "g3");
    }

    @Test
    void keepsLimitWithConcurrentCoordinators() {
        startRollout(0, 1, false);
        List<RolloutService> coordinators =
                Stream.generate(this::startCoordinator).limit(8).toList();

        for (String group : GROUPS) {
            Parallel.runAll(coordinators, coordinators.size(), RolloutService::advanceRollouts);
            assertRunningGroups(group);
            groups.finishBackfills(group);
        }

        assertState(State.COMPLETED);
    }

    @Test
    void ignoresCoordinatorThatResumesWithOutdatedCancel() {
        startRollout(0, 1, false);
        groups.withoutMajority.add("g1");
        applyControl(Action.CANCEL);
        Rollout outdated = store.findRollout("m1").orElseThrow();
        groups.withoutMajority.clear();
        assertState(State.ROLLED_BACK);
        applyControl(Action.RETRY);

        new RolloutDriver(store, groups, TABLE_RESOLVER, LOSS_CLASSIFIER, () -> now).advanceRollout(outdated);

        assertRunningGroups("g1");
    }

    @Test
    void delaysOnlyGroupsWithoutMajority() {
        groups.withoutMajority.add("g1");
        startRollout(0, 1, false);
        assertRunningGroups("g2");

        groups.withoutMajority.add("g2");
        assertRunningGroups("g2");
        now = now.plus(Observation.UNAVAILABILITY_TIMEOUT).plusSeconds(1);
        for (String group : List.of("g3", "g4", "g5")) {
            assertRunningGroups("g2", group);
            groups.finishBackfills(group);
        }
        assertState(State.BLOCKED);

        groups.withoutMajority.clear();
        groups.finishBackfills("g2");
        assertRunningGroups("g1");
    }

    @Test
    void haltsAfterRollbackAndContinuesAfterRetry() {
        startRollout(0, 2, false);
        groups.finishBackfills("g1");
        groups.failBackfills("g2");

        assertRunningGroups();
        assertState(State.ROLLED_BACK);
        assertThat(service.showRollout("m1").error())
                .contains("duplicate entry", "new_layout=[g1], old_layout=[g2,g3,g4,g5]", "retry m1", "revert m1");

        applyControl(Action.RETRY);
        assertRunningGroups("g2", "g3");
    }

    @Test
    void retriesPausedRolloutOnlyAfterResume() {
        startRollout(0, 2, false);
        groups.finishBackfills("g1");
        groups.failBackfills("g2");
        assertState(State.ROLLED_BACK);
        applyControl(Action.PAUSE);

        applyControl(Action.RETRY);

        assertRunningGroups();
        assertThat(groups.listAttempts("g2")).containsExactly("m1#1");
        applyControl(Action.RESUME);
        assertRunningGroups("g2", "g3");
    }

    @Test
    void haltsAfterRefusedStartAndDoesNotRetryUnasked() {
        groups.refusingStarts.add("g1");
        assertThat(startRollout(1, 5, false).error()).contains("not enough disk space");

        groups.refusingStarts.clear();
        assertRunningGroups();
        applyControl(Action.RETRY);
        groups.failBackfills("g1");

        assertRunningGroups();
        assertThat(groups.listGroups(State.ROLLED_BACK)).containsExactly("g1");
    }

    @Test
    void revertsOnlyGroupsWithNewLayout() {
        startRollout(0, 3, false);
        assertThatThrownBy(() -> applyControl(Action.REVERT)).hasMessageContaining("still in progress");
        groups.finishBackfills("g1", "g3");
        groups.failBackfills("g2");
        assertState(State.ROLLED_BACK);

        applyControl(Action.REVERT, "g3");
        assertRunningGroups("g3");
        assertThat(applyControl(Action.REVERT).id()).isEqualTo("m1-revert");
        assertRunningGroups("g1", "g3");
        assertThatThrownBy(() -> applyControl(Action.RETRY)).hasMessageContaining("it was reverted");
    }

    @Test
    void freesSlotsOfPostponedGroupsAndCompletesChosenOnes() {
        startRollout(0, 3, true);
        groups.finishBackfills("g1", "g2", "g3");
        assertRunningGroups("g4", "g5");
        groups.finishBackfills("g4", "g5");
        assertState(State.READY);

        applyControl(Action.COMPLETE, "g2");
        assertThat(groups.listGroups(State.COMPLETED)).containsExactly("g2");

        applyControl(Action.COMPLETE);
        assertState(State.COMPLETED);
    }

    @Test
    void deliversControlsToUnreachableAndLaterGroups() {
        startRollout(0, 2, false);
        groups.withoutMajority.add("g2");
        groups.finishBackfills("g1");
        applyControl(Action.PAUSE);
        applyControl(Action.THROTTLE);
        groups.withoutMajority.clear();
        service = startCoordinator();
        assertRunningGroups();
        assertState(State.PAUSED);

        applyControl(Action.RESUME);

        assertRunningGroups("g2", "g3");
        assertThat(service.showRollout("m1").groups().subList(1, 3))
                .extracting(GroupMigration::maxRowsPerSecond)
                .containsOnly(500L);
    }

    @Test
    void acceptsRepeatedStartAndRefusesReusedId() {
        startRollout(0, 1, false);
        startRollout(0, 1, false);
        assertRunningGroups("g1");

        assertThatThrownBy(() -> service.startRollout(
                        new RolloutApi.StartRequest(createRequest("ALTER TABLE t DROP c", false), GROUPS, 0, 1, false)))
                .hasMessageContaining("belongs to another rollout");
    }

    @Test
    void rejectsControlThatNamesGroupOutsideRollout() {
        startRollout(0, 1, false);

        assertThatThrownBy(() -> applyControl(Action.CANCEL, "g1", "g9"))
                .hasMessageContaining("does not include groups=[g9]");
        assertRunningGroups("g1");
    }

    @Test
    void refusesNewerStateFormat() {
        assertThatThrownBy(() -> SqlRolloutStore.decodeRollout(2, new byte[0]))
                .hasMessageContaining("format_version=2, expected 1");
    }

    @Test
    void followsAndNamesSlowestRunningGroup() {
        GROUPS.forEach(group -> groups.etaSeconds.put(group, group.equals("g4") ? 95.0 : 1.0));
        MigrationReport report = startRollout(0, 5, false);

        assertThat(report.etaSeconds()).isEqualTo(95);
        assertThat(report.slowestGroup()).isEqualTo("g4");
    }

    @Test
    void weightsEtaAndProgressBySizeOfQueuedGroup() {
        // The estimates are 96 s for g5 and 8 s for the others, which actually take 2 s.
        groups.estimates.put("g5", new MigrationApi.Estimate(12_000, 95.5));
        GROUPS.forEach(group -> groups.etaSeconds.put(group, 1.0));
        MigrationReport report = startRollout(0, 4, false);

        assertThat(report.etaSeconds()).isEqualTo(1 + 24);
        assertThat(report.slowestGroup()).isEqualTo("g5");
        assertThat(report.progress()).isEqualTo(1 - 100.0 / 104);
    }

    @Test
    void listsHaltedRolloutAsProblemBehindNewerOnesUntilDismissed() {
        startRollout(0, 2, false);
        groups.finishBackfills("g1");
        groups.failBackfills("g2");
        for (int index = 0; index < 10; index++) {
            service.startRollout(new RolloutApi.StartRequest(
                    new MigrationRequest("later" + index, "shop", "", false, 0, MigrationRequest.OnConflict.WAIT),
                    GROUPS,
                    0,
                    1,
                    false));
        }
        service = startCoordinator();
        service.advanceRollouts();

        assertThat(service.getOverview().unsettled()).hasSize(11);
        assertThat(service.getOverview().problems())
                .extracting(Problem::command)
                .containsExactly("quorate migration retry m1");
        service.dismissRollout("m1");
        assertThat(service.getOverview().problems()).isEmpty();
        assertThatThrownBy(() -> service.dismissRollout("later0")).hasMessageContaining("unfinished");
    }

    @Test
    void reportsOldLayoutAndNoRefusedCommandAfterRevert() {
        startRollout(0, 2, false);
        groups.finishBackfills("g1");
        groups.failBackfills("g2");
        assertState(State.ROLLED_BACK);
        applyControl(Action.REVERT);
        groups.finishBackfills("g1");
        service.advanceRollouts();

        assertThat(service.showRollout("m1").error())
                .contains("new_layout=[], old_layout=[g1,")
                .doesNotContain("quorate migration");
        assertThat(service.showRollout("m1-revert").groups())
                .extracting(GroupMigration::layout)
                .containsExactly(GroupMigration.Layout.OLD);
        assertThat(service.getOverview().problems()).isEmpty();
    }

    @Test
    void advisesNoRevertAfterCancelOfEveryGroup() {
        startRollout(0, 2, false);

        assertThat(applyControl(Action.CANCEL).error()).contains("retry m1").doesNotContain("revert m1");
    }

    @Test
    void revertsWithRateLimitAndPostponementOfRollout() {
        assertThat(startRollout(0, 5, true).waitReason()).contains("quorate migration complete m1");
        applyControl(Action.THROTTLE);
        groups.finishBackfills(GROUPS.toArray(String[]::new));
        applyControl(Action.COMPLETE);

        assertThat(applyControl(Action.REVERT).groups())
                .hasSize(5)
                .allMatch(group -> group.postponeCutOver() && group.maxRowsPerSecond() == 500);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
    # spare processors, stalled fraction, build seconds, expected groups
    8, 0,   60,  5
    3, 0,   60,  3
    0, 0,   60,  1
    8, 0.9, 60,  1
    0, 0,   0.1, 5
    0, 0.9, 0,   5
    """)
    void admitsGroupsByLoadOfTheirHosts(
            double spareProcessorCount, double stalledFraction, double buildSeconds, int expectedCount) {
        groups.configureView =
                view -> view.setHostLoad(new HostLoad(8, spareProcessorCount, stalledFraction), 1, 2, 3, 4, 5);
        GROUPS.forEach(group -> groups.estimates.put(group, new MigrationApi.Estimate(1_000, buildSeconds)));

        assertThat(startRolloutByLoad().countGroups(State.RUNNING)).isEqualTo(expectedCount);
    }

    @Test
    void admitsGroupsDespiteBusyMinorityUpToItsProcessorCount() {
        groups.configureView =
                view -> view.setHostLoad(new HostLoad(8, 8, 0), 1, 2, 3).setHostLoad(new HostLoad(4, 0, 0.9), 4, 5);
        startRolloutByLoad();
        assertRunningGroups("g1", "g2", "g3", "g4");

        groups.finishBackfills("g2");
        assertRunningGroups("g1", "g3", "g4", "g5");
    }

    @Test
    void startsLargestGroupFirstAndKeepsItsHostsFreeOfSmallOnes() {
        groups.configureView = view -> view.setHostLoad(new HostLoad(8, 1.9, 0), 1, 2, 3, 4, 5);
        GROUPS.forEach(group -> groups.estimates.put(group, new MigrationApi.Estimate(1_000, 0.5)));
        groups.estimates.put("g3", new MigrationApi.Estimate(1_000, 60));
        groups.estimates.put("g5", new MigrationApi.Estimate(1_000, 600));
        startRolloutByLoad();
        assertRunningGroups("g5");

        groups.finishBackfills("g5");
        assertRunningGroups("g1", "g2", "g3", "g4");
    }

    @Test
    void takesCanaryInGivenOrderWhateverItsSize() {
        groups.estimates.put("g5", new MigrationApi.Estimate(1_000, 600));
        service.startRollout(
                new RolloutApi.StartRequest(createRequest("ALTER TABLE t ADD c INT", false), GROUPS, 1, 1, true));

        assertRunningGroups("g1");
    }

    @Test
    void predictsQueuedGroupFromGroupOfSimilarSize() {
        // g1 and g5 have the same estimate. g1 takes 6 s, and each of the three small groups 2 s.
        List.of("g1", "g5").forEach(group -> groups.estimates.put(group, new MigrationApi.Estimate(12_000, 127.5)));
        GROUPS.forEach(group -> groups.etaSeconds.put(group, group.equals("g1") ? 5.0 : 1.0));

        assertThat(startRollout(0, 4, false).etaSeconds()).isEqualTo(1 + 6);
    }

    @Test
    void includesReadyGroupThatWaitsForItsPrimaryInEta() {
        groups.withUnreadyPrimary.add("g2");
        groups.etaSeconds.put("g2", 40.0);
        startRollout(0, 5, false);
        groups.finishBackfills(GROUPS.toArray(String[]::new));
        assertState(State.READY);

        assertThat(service.showRollout("m1").etaSeconds()).isEqualTo(40);
    }

    @Test
    void keepsProgressOfGroupWhoseEndIsNotYetStored() {
        startRollout(0, 5, false);
        Rollout stored = store.findRollout("m1").orElseThrow();
        RolloutDriver driver =
                new RolloutDriver(new InMemoryRolloutStore(), groups, TABLE_RESOLVER, LOSS_CLASSIFIER, () -> now);
        groups.finishBackfills(GROUPS.toArray(String[]::new));

        // The update fails, because this driver's store lacks the revision.
        MigrationReport report = driver.describeRollout(driver.advanceRollout(stored));

        assertThat(report.state()).isEqualTo(State.RUNNING);
        assertThat(report.progress()).isEqualTo(1);
    }

    @Test
    void runsRolloutsOfOneTableInSubmissionOrderDespiteEarlierClock() {
        startRollout(1, 5, false);
        now = now.minusSeconds(3_600);

        MigrationReport second = startOtherRollout("a-second", "t");

        assertThat(second.groups()).extracting(GroupMigration::waitReason).containsOnly("queued behind rollout m1");
        finishAllRollouts();
        GROUPS.forEach(group -> assertThat(groups.listAttempts(group)).containsExactly("m1#1", "a-second#1"));
    }

    @Test
    void runsRolloutsOfDifferentTablesTogether() {
        startRollout(1, 5, false);

        assertThat(startOtherRollout("second", "u").countGroups(State.RUNNING)).isEqualTo(5);
    }

    @Test
    void holdsLaterRolloutUntilHaltedOneIsRetried() {
        haltAfterFirstGroup();

        MigrationReport second = startOtherRollout("second", "t");

        assertRunningGroups("g1");
        assertThat(second.groups().get(1).waitReason()).contains("behind rollout m1, which is halted");
        applyControl(Action.RETRY);
        finishAllRollouts();
        assertThat(groups.listAttempts("g2")).containsExactly("m1#2", "second#1");
        assertThat(groups.listAttempts("g5")).containsExactly("m1#1", "second#1");
    }

    @Test
    void refusesRetryAndRevertAfterLaterRolloutHasStarted() {
        haltAfterFirstGroup();
        service.dismissRollout("m1");
        startOtherRollout("second", "t");

        assertThatThrownBy(() -> applyControl(Action.REVERT))
                .hasMessageContaining("rollout second of the table is unfinished");
        finishAllRollouts();
        assertThatThrownBy(() -> applyControl(Action.RETRY))
                .hasMessageContaining("rollout second of the table has started in group g2");
    }

    @Test
    void cancelsPendingGroupsThatLaterRolloutHasChanged() {
        haltAfterFirstGroup();
        service.dismissRollout("m1");
        service.startRollout(
                new RolloutApi.StartRequest(createRequest("second", "t"), List.of("g4", "g5"), 0, 5, false));

        applyControl(Action.RETRY);
        finishAllRollouts();

        assertThat(groups.listAttempts("g3")).containsExactly("m1#1");
        assertThat(groups.listAttempts("g5")).containsExactly("second#1");
        assertThat(service.showRollout("m1").groups().getLast().error()).contains("later rollout second");
    }

    @Test
    void queuesRetryOfRolloutThatChangedNoGroupBehindLaterOne() {
        startRollout(1, 5, false);
        groups.failBackfills("g1");
        assertState(State.ROLLED_BACK);
        assertThat(startOtherRollout("second", "t").countGroups(State.RUNNING)).isEqualTo(5);

        MigrationReport retried = applyControl(Action.RETRY);

        assertThat(retried.groups())
                .extracting(GroupMigration::waitReason)
                .containsOnly("queued behind rollout second");
        finishAllRollouts();
        assertState(State.COMPLETED);
    }

    @Test
    void ignoresCoordinatorThatResumesWithReadFromBeforePause() {
        startRollout(0, 1, false);
        Rollout outdated = store.findRollout("m1").orElseThrow();
        applyControl(Action.PAUSE);

        new RolloutDriver(store, groups, TABLE_RESOLVER, LOSS_CLASSIFIER, () -> now).advanceRollout(outdated);

        assertThat(groups.listGroups(State.PAUSED)).containsExactly("g1");
    }

    @Test
    void controlsGroupWhoseRevisionIsAheadOfRestoredRollout() {
        startRollout(0, 1, false);
        groups.callPrimary("g1", MigrationApi.FENCE, new MigrationApi.Fence("m1", 50));

        applyControl(Action.PAUSE);

        assertThat(groups.listGroups(State.PAUSED)).containsExactly("g1");
    }

    @Test
    void pausesAndCancelsGroupThatStartedAfterBackupOfRollout() {
        restoreToStateBeforeSecondGroup();
        service.advanceRollouts();
        assertThat(groups.listGroups(State.PAUSED)).containsExactly("g2");

        applyControl(Action.CANCEL);

        assertThat(groups.listGroups(State.ROLLED_BACK)).containsExactly("g2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelsUnavailableGroupThatStartedAfterBackupOfRollout(boolean resumed) {
        restoreToStateBeforeSecondGroup();
        groups.withoutMajority.addAll(GROUPS.subList(1, GROUPS.size()));
        if (resumed) {
            now = Instant.now().plusSeconds(60);
            applyControl(Action.RESUME);
        }
        applyControl(Action.CANCEL);

        groups.withoutMajority.clear();
        service.advanceRollouts();

        assertRunningGroups();
        assertThat(groups.listGroups(State.ROLLED_BACK)).containsExactly("g2");
    }

    @Test
    void revertsGroupThatCompletedAfterBackupOfRollout() {
        restoreToStateBeforeSecondGroup();
        groups.finishBackfills("g2");
        service.advanceRollouts();

        applyControl(Action.REVERT);
        finishAllRollouts();

        assertThat(groups.listAttempts("g2")).containsExactly("m1#1", "m1-revert#1");
    }

    @Test
    void reportsReviewAsIncompleteUntilRestoredGroupAnswers() {
        startRollout(0, 5, false);
        finishAllRollouts();
        groups.configureView = view -> view.setEpoch(1_000_000);
        groups.failingRequests.add("g2");
        assertThat(service.reviewSettledRollouts()).isFalse();

        groups.failingRequests.clear();

        assertThat(service.reviewSettledRollouts()).isTrue();
    }

    @Test
    void keepsDirectStartThatFollowsCancellation() {
        startRollout(0, 1, false);
        applyControl(Action.CANCEL);

        groups.callPrimary("g2", MigrationApi.START, createRequest("m1", "t"));
        service.showRollout("m1");

        assertRunningGroups("g2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void controlsGroupThatWasRetriedDirectly(boolean rollbackObserved) {
        startRollout(0, 2, false);
        groups.failBackfills("g2");
        if (rollbackObserved) {
            assertRunningGroups("g1");
            assertRunningGroups("g1");
        }
        groups.callPrimary("g2", MigrationApi.CONTROL, new MigrationApi.ControlRequest("m1", Action.RETRY, 0));

        applyControl(Action.PAUSE);
        assertThat(groups.listGroups(State.PAUSED)).containsExactly("g1", "g2");
        applyControl(Action.CANCEL);
        assertThat(groups.listGroups(State.ROLLED_BACK)).containsExactly("g1", "g2");
    }

    @Test
    void fencesDelayedCopyOfRefusedStart() {
        groups.refusingStarts.add("g1");
        startRollout(1, 5, false);
        groups.refusingStarts.clear();

        assertThatThrownBy(() -> groups.callPrimary("g1", MigrationApi.START, groups.refusedStarts.getFirst()))
                .hasMessageContaining("outdated");
        assertRunningGroups();
    }

    @Test
    void reportsDirectStartInGroupThatRefusedRollout() {
        groups.refusingStarts.add("g1");
        startRollout(1, 5, false);
        groups.refusingStarts.clear();

        groups.callPrimary("g1", MigrationApi.START, createRequest("m1", "t"));

        assertThat(service.showRollout("m1").groups().getFirst().state()).isEqualTo(State.RUNNING);
    }

    @Test
    void startsNoAttemptForRetryThatWasCancelled() {
        haltAfterFirstGroup();
        applyControl(Action.RETRY);
        groups.failBackfills("g2");
        assertState(State.ROLLED_BACK);
        Rollout halted = store.findRollout("m1").orElseThrow();
        Rollout retried = halted.applyControl(new MigrationApi.ControlRequest("m1", Action.RETRY, 0), _ -> true, now);
        store.compareAndSet(halted.withTasks(retried.tasks().stream()
                .map(task -> task.group().equals("g2")
                        ? task.admit(groups.findPrimaryStatus("g2").orElseThrow())
                        : task)
                .toList()));

        applyControl(Action.CANCEL);

        assertState(State.ROLLED_BACK);
        assertThat(groups.listAttempts("g2")).containsExactly("m1#2");
    }

    @Test
    void countsRevertedCanaryAsMissing() {
        startRollout(1, 5, false);
        groups.finishBackfills("g1");
        groups.callPrimary("g1", MigrationApi.CONTROL, new MigrationApi.ControlRequest("m1", Action.REVERT, 0));
        groups.finishBackfills("g1");

        assertRunningGroups("g2");
    }

    @Test
    void refusesImpossibleRevertWithoutChangingRollout() {
        groups.refusingReverts.add("g1");
        haltAfterFirstGroup();
        List<GroupTask> expected = store.findRollout("m1").orElseThrow().tasks();

        assertThatThrownBy(() -> applyControl(Action.REVERT)).hasMessageContaining("in group g1: it dropped a column");

        assertThat(store.findRollout("m1").orElseThrow().tasks()).isEqualTo(expected);
        assertThat(store.findRollout("m1-revert")).isEmpty();
    }

    @Test
    void retriesRolloutWhoseRevertChangedNoGroup() {
        startRollout(0, 1, false);
        for (String group : List.of("g1", "g2")) {
            groups.finishBackfills(group);
            service.advanceRollouts();
        }
        groups.failBackfills("g3");
        assertState(State.ROLLED_BACK);
        applyControl(Action.REVERT);
        groups.failBackfills("g1");
        assertRunningGroups();

        applyControl(Action.RETRY);

        assertRunningGroups("g3");
    }

    @Test
    void startsOnlyRetriedGroupWhileAnotherIsRolledBack() {
        startRollout(0, 2, false);
        groups.failBackfills("g1", "g2");
        assertState(State.ROLLED_BACK);

        applyControl(Action.RETRY, "g1");

        assertRunningGroups("g1");
        groups.finishBackfills("g1");
        assertRunningGroups();
        assertState(State.ROLLED_BACK);
    }

    @Test
    void haltsRetriedGroupsAfterAnotherRollback() {
        startRollout(0, 2, false);
        groups.failBackfills("g1", "g2");
        assertState(State.ROLLED_BACK);
        groups.withoutMajority.add("g2");
        applyControl(Action.RETRY);
        groups.failBackfills("g1", "g3");
        service.advanceRollouts();

        groups.withoutMajority.clear();

        assertRunningGroups();
    }

    @Test
    void awaitsOperatorWithReadyRolledBackAndPendingGroups() {
        startRollout(0, 2, true);
        groups.finishBackfills("g1");
        groups.failBackfills("g2");
        service.advanceRollouts();

        MigrationReport report = service.showRollout("m1");

        assertThat(report.isFinishedOrAwaitingOperator()).isTrue();
        assertThat(report.hasRollback()).isTrue();
        assertThat(MigrationReport.fromGroups(report.groups().subList(2, 5)).isFinishedOrAwaitingOperator())
                .isTrue();
    }

    @Test
    void reportsUnknownOutcomeIfReadFailsAfterControlIsStored() {
        startRollout(0, 1, false);
        store.failsLists = true;

        assertThatThrownBy(() -> applyControl(Action.PAUSE))
                .isInstanceOfSatisfying(
                        OperationException.class,
                        e -> assertThat(e.getKind()).isEqualTo(OperationException.Kind.OUTCOME_UNKNOWN));
    }

    @Test
    void startsNoPendingGroupWhenRestoreUndoesHaltingRollback() {
        startRollout(0, 2, false);
        groups.failBackfills("g2");
        service.advanceRollouts();
        groups.finishBackfills("g1");
        service.advanceRollouts();
        service.dismissRollout("m1");

        groups.restoreGroup("g2", RESTORE_TIME, true);
        service.reviewSettledRollouts();

        assertRunningGroups();
        applyControl(Action.RESUME);
        assertRunningGroups("g2", "g3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsEarlierRolloutFirstInRestoredGroup(boolean submittedAfterRestore) {
        startRollout(0, 5, false);
        finishAllRollouts();
        if (submittedAfterRestore) {
            groups.restoreGroup("g2", RESTORE_TIME, false);
            saveRestoreId("g2");
        }
        groups.withoutMajority.add("g2");
        startOtherRollout("m2", "t");

        if (submittedAfterRestore) {
            groups.withoutMajority.clear();
        } else {
            groups.restoreGroup("g2", RESTORE_TIME, false);
        }
        finishAllRollouts();

        assertThat(groups.listAttempts("g2")).isEmpty();
        applyControl(Action.RETRY);
        finishAllRollouts();
        assertThat(groups.listAttempts("g2"))
                .isEqualTo(submittedAfterRestore ? List.of("m1#1", "m2#1") : List.of("m1#1"));
        assertThat(service.showRollout("m2").state()).isEqualTo(submittedAfterRestore ? State.COMPLETED : State.PAUSED);
    }

    @Test
    void keepsCanaryUntilEarlierRolloutIsComparedWithItsRestoredGroup() {
        startRollout(0, 5, false);
        finishAllRollouts();
        groups.restoreGroup("g1", RESTORE_TIME, false);

        service.startRollout(new RolloutApi.StartRequest(createRequest("m2", "t"), GROUPS, 1, 5, false));

        assertThat(groups.listGroups(State.RUNNING)).isEmpty();
        applyControl(Action.RETRY);
        groups.finishBackfills("g1");
        service.advanceRollouts();
        assertRunningGroups("g1");
        assertThat(groups.listAttempts("g1")).containsExactly("m1#1", "m2#1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pausesPendingTaskOfRestoredGroup(boolean hasOutdatedObservation) {
        groups.withoutMajority.add("g2");
        startRollout(0, 5, false);

        groups.restoreGroup("g2", RESTORE_TIME, false);
        long epoch = hasOutdatedObservation ? groups.observedEpochs.remove("g2") : groups.observedEpochs.get("g2");
        finishAllRollouts();
        groups.observedEpochs.put("g2", epoch);

        assertState(State.PAUSED);
        assertThat(groups.listAttempts("g2")).isEmpty();
        applyControl(Action.RESUME);
        assertRunningGroups("g2");
    }

    @Test
    void pausesPendingTaskOfGroupRestoredByEarlierRelease() {
        now = RESTORE_TIME;
        groups.withoutMajority.add("g2");
        startRollout(0, 5, false);

        // This time gives the epoch range in which 6b45cd6 starts a restored group.
        groups.restoreGroup("g2", Instant.parse("2026-01-01T00:00:00Z"), false);
        finishAllRollouts();

        assertThat(groups.listAttempts("g2")).isEmpty();
        assertState(State.PAUSED);
    }

    /** By the clocks, the restore precedes the submission in both cases. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void comparesGroupThatIsUnavailableAtSubmissionWithItsSavedRestoreId(boolean isRestoredAgain) {
        groups.restoreGroup("g2", RESTORE_TIME, false);
        saveRestoreId("g2");
        if (isRestoredAgain) {
            service.saveRestoreIds(Map.of("g2", "id of an earlier restore"));
        }
        groups.withoutMajority.add("g2");
        now = RESTORE_TIME.plusSeconds(3600);
        service = startCoordinator();
        startRollout(0, 5, false);

        groups.withoutMajority.clear();
        finishAllRollouts();

        assertState(isRestoredAgain ? State.PAUSED : State.COMPLETED);
    }

    private void saveRestoreId(String group) {
        service.saveRestoreIds(
                Map.of(group, groups.findPrimaryStatus(group).orElseThrow().getRestoreId()));
    }

    @Test
    void keepsRestoredMigrationPausedDespiteOutdatedObservation() {
        startRollout(0, 1, false);
        assertRunningGroups("g1");

        groups.restoreGroup("g1", RESTORE_TIME, true);
        long epoch = groups.observedEpochs.remove("g1");
        service.advanceRollouts();

        MigrationApi.ShowRequest request = new MigrationApi.ShowRequest("m1");
        assertThat(groups.callPrimary("g1", MigrationApi.SHOW, request).state()).isEqualTo(State.PAUSED);
        groups.observedEpochs.put("g1", epoch);
        service.advanceRollouts();
        applyControl(Action.RESUME);
        assertThat(groups.callPrimary("g1", MigrationApi.SHOW, request).state()).isNotEqualTo(State.PAUSED);
    }

    @Test
    void keepsRestoredMigrationPausedDespiteDelayedResume() {
        startRollout(0, 1, false);
        applyControl(Action.PAUSE);
        restoreBeforeRequest(MigrationApi.ControlRequest.class);

        applyControl(Action.RESUME);

        assertThat(groups.listGroups(State.PAUSED)).containsExactly("g1");
        assertRunningGroups();
        applyControl(Action.RESUME);
        assertRunningGroups("g1");
    }

    @Test
    void startsNoMigrationInRestoredGroupDespiteDelayedStart() {
        restoreBeforeRequest(MigrationRequest.class);

        startRollout(1, 1, false);

        assertThat(groups.listAttempts("g1")).isEmpty();
        service.advanceRollouts();
        applyControl(Action.RESUME);
        finishAllRollouts();
        assertState(State.COMPLETED);
    }

    /** Restores g1 while the next request of {@code requestType} is in transit. */
    private void restoreBeforeRequest(Class<?> requestType) {
        groups.requestListener = request -> {
            if (requestType.isInstance(request)) {
                groups.requestListener = _ -> {};
                groups.restoreGroup("g1", RESTORE_TIME, true);
            }
        };
    }

    @Test
    void runsRetryThatFollowsRestore() {
        startRollout(0, 1, false);
        applyControl(Action.CANCEL, "g2");
        finishAllRollouts();
        groups.restoreGroup("g2", RESTORE_TIME, false);

        applyControl(Action.RETRY);

        assertRunningGroups("g2");
    }

    @Test
    void runsFurtherRevertThatFollowsRestore() {
        startRollout(0, 5, false);
        finishAllRollouts();
        applyControl(Action.REVERT, "g1");
        finishAllRollouts();
        groups.configureView = view -> view.setEpoch(1L << 45);

        applyControl(Action.REVERT, "g2");

        assertRunningGroups("g2");
    }

    @Test
    void runsLaterRolloutInGroupThatWasRestoredToBeforeRevertedOne() {
        startRollout(0, 5, false);
        finishAllRollouts();
        applyControl(Action.REVERT);
        finishAllRollouts();
        // FakeGroups has a constant schema version, so only a request compares m1 with the groups.
        service.showRollout("m1");

        groups.restoreGroup("g2", RESTORE_TIME, false);
        now = RESTORE_TIME.plusSeconds(1);
        startOtherRollout("m2", "t");
        finishAllRollouts();

        assertThat(groups.listAttempts("g2")).containsExactly("m2#1");
        assertThat(service.showRollout("m1-revert").groups())
                .extracting(GroupMigration::layout)
                .containsOnly(GroupMigration.Layout.OLD);
        assertThat(service.getOverview().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsRevertThatARestoreHasUndone(boolean isSecondRevert) {
        startRollout(0, 5, false);
        finishAllRollouts();
        String id = applyControl(Action.REVERT).id();
        finishAllRollouts();
        if (isSecondRevert) {
            id = service.controlRollout(new RolloutApi.ControlRequest(
                            new MigrationApi.ControlRequest(id, Action.REVERT, 0), List.of()))
                    .id();
            finishAllRollouts();
        }

        groups.restoreGroup("g2", RESTORE_TIME, false);
        if (!isSecondRevert) {
            // The backup holds the completed m1.
            groups.callPrimary("g2", MigrationApi.START, createRequest("m1", "t"));
            groups.finishBackfills("g2");
        }

        assertThat(service.showRollout(id).groups().get(1).state()).isEqualTo(State.ROLLED_BACK);
    }

    @Test
    void refusesSecondRevertThatARestoredGroupCannotRun() {
        RolloutApi.ControlRequest secondRevert = prepareSecondRevert();
        groups.restoreGroup("g2", RESTORE_TIME, false);

        assertThatThrownBy(() -> service.controlRollout(secondRevert))
                .hasMessageContaining("group g2 has no record of it");
        assertThat(groups.listAttempts("g1")).containsExactly("m1#1", "m1-revert#1");
    }

    @Test
    void retriesSecondRevertInRestoredGroup() {
        String id = service.controlRollout(prepareSecondRevert()).id();
        finishAllRollouts();
        groups.restoreGroup("g2", RESTORE_TIME, false);
        now = RESTORE_TIME.plusSeconds(1);

        service.controlRollout(
                new RolloutApi.ControlRequest(new MigrationApi.ControlRequest(id, Action.RETRY, 0), List.of()));
        finishAllRollouts();

        State state = service.showRollout(id).groups().get(1).state();
        ExpectedFailure.assertStillFails(
                "bug-second-revert-after-restore", () -> assertThat(state).isEqualTo(State.COMPLETED));
    }

    /** Completes m1 and its revert, and returns the request that reverts the latter. */
    private RolloutApi.ControlRequest prepareSecondRevert() {
        startRollout(0, 5, false);
        finishAllRollouts();
        String id = applyControl(Action.REVERT).id();
        finishAllRollouts();
        return new RolloutApi.ControlRequest(new MigrationApi.ControlRequest(id, Action.REVERT, 0), List.of());
    }

    @Test
    void acceptsDataLossOnlyInTheRetriedGroupAndNotInTheRevert() {
        startRollout(0, 5, false);
        groups.failBackfills("g2");
        finishAllRollouts();

        service.controlRollout(new RolloutApi.ControlRequest(
                new MigrationApi.ControlRequest("m1", Action.RETRY, 0).withAcceptDataLoss(true), List.of("g2")));
        finishAllRollouts();
        applyControl(Action.REVERT, "g2");
        service.controlRollout(new RolloutApi.ControlRequest(
                new MigrationApi.ControlRequest("m1", Action.REVERT, 0).withAcceptDataLoss(true), List.of("g3")));

        assertThat(GROUPS)
                .filteredOn(group -> groups.acceptsDataLoss(group, "m1"))
                .containsExactly("g2");
        assertThat(groups.acceptsDataLoss("g2", "m1-revert")).isFalse();
        assertThat(groups.acceptsDataLoss("g3", "m1-revert")).isTrue();
    }

    @Test
    void startsNoLossyChangeInGroupThatReturnsBelowVersion4() {
        groups.withoutMajority.add("g2");
        groups.belowVersion4.add("g2");
        groups.tableDefinition = TABLE_WITH_FRACTION;
        startLossyRollout();
        finishAllRollouts();
        groups.withoutMajority.clear();
        finishAllRollouts();

        assertThat(groups.listAttempts("g2")).isEmpty();
        assertThat(service.showRollout("m1").groups().get(1).error()).contains("column 'price'", "--accept-data-loss");

        service.controlRollout(new RolloutApi.ControlRequest(
                new MigrationApi.ControlRequest("m1", Action.RETRY, 0).withAcceptDataLoss(true), List.of()));
        finishAllRollouts();
        assertState(State.COMPLETED);
    }

    @Test
    void retriesNoChangeThatHasBecomeLossyBelowVersion4() {
        groups.belowVersion4.add("g2");
        startLossyRollout();
        groups.failBackfills("g2");
        finishAllRollouts();
        groups.tableDefinition = TABLE_WITH_FRACTION;

        applyControl(Action.RETRY);
        finishAllRollouts();

        assertThat(groups.listAttempts("g2")).containsExactly("m1#1");
        assertThat(service.showRollout("m1").groups().get(1).error()).contains("column 'price'");
    }

    @Test
    void queuesNoConversionOfUnknownLayoutBelowVersion4() {
        groups.belowVersion4.add("g2");
        groups.callPrimary("g2", MigrationApi.START, createRequest("earlier", "t"));

        startLossyRollout();

        assertThat(groups.listAttempts("g2")).containsExactly("earlier#1");
        assertThat(service.showRollout("m1").groups().get(1).error()).contains("unfinished migration earlier");
    }

    @ParameterizedTest
    @CsvSource({"0, ROLLED_BACK", "1, COMPLETED", "2, ROLLED_BACK"})
    void dropsNoAddedColumnBelowVersion4(int earlierRevertCount, State expectedState) {
        String id = startRollout(0, 5, false).id();
        for (int count = 0; count <= earlierRevertCount; count++) {
            finishAllRollouts();
            if (count == earlierRevertCount) {
                groups.belowVersion4.add("g2");
            }
            id = service.controlRollout(new RolloutApi.ControlRequest(
                            new MigrationApi.ControlRequest(id, Action.REVERT, 0), List.of()))
                    .id();
        }
        finishAllRollouts();

        assertThat(service.showRollout(id).groups().get(1).state()).isEqualTo(expectedState);
    }

    private void startLossyRollout() {
        service.startRollout(new RolloutApi.StartRequest(createRequest(LOSSY_STATEMENT, false), GROUPS, 0, 5, false));
    }

    @Test
    void passesAcceptedDataLossToEveryGroup() {
        service.startRollout(
                new RolloutApi.StartRequest(createRequest("m1", "t").withAcceptDataLoss(true), GROUPS, 0, 5, false));

        assertThat(GROUPS).allMatch(group -> groups.acceptsDataLoss(group, "m1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesRevertThatWouldSkipGroupWhoseRevertWasReverted(boolean isGroupUnavailable) {
        startRollout(0, 5, false);
        finishAllRollouts();
        revertAndFinish("m1", "g1");
        revertAndFinish("m1-revert");
        service.showRollout("m1");
        if (isGroupUnavailable) {
            groups.withoutMajority.add("g1");
        }

        assertThatThrownBy(() -> applyControl(Action.REVERT))
                .hasMessageContainingAll(
                        "'quorate migration revert m1-revert-revert --groups g1'",
                        "'quorate migration revert m1 --groups g2,g3,g4,g5'");

        assertThat(groups.listAttempts("g2")).containsExactly("m1#1");
        groups.withoutMajority.clear();
        revertAndFinish("m1-revert-revert", "g1");
        revertAndFinish("m1", "g2", "g3", "g4", "g5");
        assertThat(service.showRollout("m1").groups())
                .extracting(GroupMigration::layout)
                .containsOnly(GroupMigration.Layout.OLD);
    }

    private void revertAndFinish(String id, String... selectedGroups) {
        service.controlRollout(new RolloutApi.ControlRequest(
                new MigrationApi.ControlRequest(id, Action.REVERT, 0), List.of(selectedGroups)));
        finishAllRollouts();
    }

    @Test
    void reportsRolloutAsUnknownUntilARestartedCoordinatorHasReadIt() {
        startRollout(1, 1, false);
        groups.finishBackfills("g1");
        MigrationReport record = MigrationReport.fromGroups(
                List.of(groups.findMigration("g1", "m1").orElseThrow()));
        now = record.startedAt().plusSeconds(1);

        MigrationReport shown = startCoordinator().getOverview().markIfUnknown(record, false);

        assertThat(record.state()).isEqualTo(State.COMPLETED);
        assertThat(shown.state()).isEqualTo(State.UNKNOWN);
        assertThat(shown.progress()).isNull();
    }

    @Test
    void reportsNeitherProgressNorLayoutOfAdmittedGroupWithoutReport() {
        startRollout(0, 1, false);

        service = startCoordinator();

        GroupMigration group = service.showRollout("m1").groups().getFirst();
        assertThat(group.progress()).isNull();
        assertThat(group.layout()).isEqualTo(GroupMigration.Layout.UNKNOWN);
    }

    @Test
    void reportsRolloutWithReadyCanaryAsRunning() {
        startRollout(1, 5, false);
        groups.withUnreadyPrimary.add("g1");

        groups.finishBackfills("g1");

        assertState(State.RUNNING);
    }

    @Test
    void keepsProgressOfEndedGroupInReportOfPreviousRevision() {
        startRollout(0, 1, false);
        RolloutDriver driver = new RolloutDriver(store, groups, TABLE_RESOLVER, LOSS_CLASSIFIER, () -> now);
        Rollout previous = store.findRollout("m1").orElseThrow();
        groups.finishBackfills("g1");

        driver.advanceRollout(previous);

        assertThat(driver.describeRollout(previous).groups().getFirst().progress())
                .isEqualTo(1);
    }

    @Test
    void keepsProgressWhenAGroupTurnsOutToBeSlower() {
        groups.failingRequests.add("g5");
        startRollout(0, 2, false);
        groups.finishBackfills("g1");
        service.advanceRollouts();
        double previousProgress = service.showRollout("m1").progress();

        groups.estimates.put("g5", new MigrationApi.Estimate(1_000_000, 10_000));
        groups.failingRequests.clear();
        service.advanceRollouts();

        assertThat(service.showRollout("m1").progress()).isGreaterThanOrEqualTo(previousProgress);
    }

    @Test
    void listsPartialRevertOfOldRolloutAsProblem() {
        startRollout(0, 5, false);
        for (int index = 0; index < 6; index++) {
            startOtherRollout("later" + index, "u" + index);
        }
        finishAllRollouts();
        applyControl(Action.REVERT, "g1");
        groups.finishBackfills("g1");

        service = startCoordinator();
        service.advanceRollouts();

        assertThat(service.getOverview().problems())
                .extracting(Problem::subject)
                .containsExactly("rollout m1");
    }

    /** Leaves m1 completed in g1, rolled back in g2 and pending in the other groups. */
    private void haltAfterFirstGroup() {
        startRollout(0, 1, false);
        groups.finishBackfills("g1");
        assertRunningGroups("g2");
        groups.failBackfills("g2");
        assertState(State.ROLLED_BACK);
    }

    /** Leaves m1 completed in g1 and running in g2, and restores a backup in which g2 is pending. */
    private void restoreToStateBeforeSecondGroup() {
        startRollout(0, 1, false);
        Rollout backup = store.findRollout("m1").orElseThrow();
        groups.finishBackfills("g1");
        assertRunningGroups("g2");
        store.restoreRollout(backup);
    }

    private void finishAllRollouts() {
        for (int round = 0; round < 20; round++) {
            groups.finishBackfills(GROUPS.toArray(String[]::new));
            service.advanceRollouts();
        }
    }

    private MigrationReport startOtherRollout(String id, String table) {
        return service.startRollout(new RolloutApi.StartRequest(createRequest(id, table), GROUPS, 0, 5, false));
    }

    private static MigrationRequest createRequest(String id, String table) {
        return new MigrationRequest(
                id, "shop", "ALTER TABLE " + table + " ADD c INT", false, 0, MigrationRequest.OnConflict.ROLLBACK);
    }

    private MigrationReport startRolloutByLoad() {
        return service.startRollout(
                new RolloutApi.StartRequest(createRequest("ALTER TABLE t ADD c INT", false), GROUPS, 0, 1, true));
    }

    private RolloutService startCoordinator() {
        return new RolloutService(store, groups, TABLE_RESOLVER, LOSS_CLASSIFIER, () -> now);
    }

    private static MigrationRequest createRequest(String statement, boolean postponeCutOver) {
        return new MigrationRequest("m1", "shop", statement, postponeCutOver, 0, MigrationRequest.OnConflict.ROLLBACK);
    }

    private MigrationReport startRollout(int canaryCount, int maxConcurrentGroups, boolean postponeCutOver) {
        return service.startRollout(new RolloutApi.StartRequest(
                createRequest("ALTER TABLE t ADD c INT", postponeCutOver),
                GROUPS,
                canaryCount,
                maxConcurrentGroups,
                false));
    }

    private MigrationReport applyControl(Action action, String... selectedGroups) {
        return service.controlRollout(new RolloutApi.ControlRequest(
                new MigrationApi.ControlRequest("m1", action, 500), List.of(selectedGroups)));
    }

    private void assertRunningGroups(String... expected) {
        service.advanceRollouts();
        assertThat(groups.listGroups(State.RUNNING)).containsExactly(expected);
    }

    private void assertState(State expected) {
        service.advanceRollouts();
        assertThat(service.showRollout("m1").state()).isEqualTo(expected);
    }
}
