package io.quorate.migration.cutover;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.BuildReport;
import io.quorate.migration.Controls;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.migration.shadow.ShadowProgress.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CutOverDeciderTest {
    private final CutOverDecider decider =
            new CutOverDecider("n1", new AtomicLong()::incrementAndGet, Duration.ofMinutes(1));
    private final Map<String, VoterState> voters = new TreeMap<>();
    private Controls controls = Controls.DEFAULT;
    private Duration elapsedTime = Duration.ZERO;

    @BeforeEach
    void addVoters() {
        Stream.of("n1", "n2", "n3", "n4", "n5").forEach(this::expireReport);
    }

    @Test
    void cutsOverWithoutUnreachableNodesOnceAMajorityReconfirms() {
        reportReady(0, "n1", "n2");
        assertThat(decideAfter(0)).isEqualTo(new Decision.Wait("2 of 5 nodes are ready"));
        reportReady(0, "n3");
        assertThat(decideAfter(0)).isEqualTo(new Decision.Reconfirm(1));
        reportReady(1, "n2");
        assertThat(decideAfter(0)).isInstanceOf(Decision.Wait.class);
        reportReady(1, "n3");
        assertThat(decideAfter(0)).isEqualTo(new Decision.CutOver(List.of("n4", "n5")));
    }

    @Test
    void startsNewRoundAfterLostMajorityOrTimeout() {
        reportReady(0, "n1", "n2", "n3");
        assertThat(decideAfter(0)).isEqualTo(new Decision.Reconfirm(1));
        expireReport("n3");
        assertThat(decideAfter(0)).isInstanceOf(Decision.Wait.class);
        reportReady(1, "n2", "n3");
        assertThat(decideAfter(0)).isEqualTo(new Decision.Reconfirm(2));
        assertThat(decideAfter(1000)).isEqualTo(new Decision.Reconfirm(3));
    }

    @ParameterizedTest
    @CsvSource({
        "1,1500,0,true",
        "1,3000,0,false",
        "1,50,0,true",
        "1,0,5,true",
        "1,1500,2000,false",
        "200,10000,1000,true",
        "200,12000,1000,false",
        "40,19000,0,true",
        "40,19000,900,true",
        "40,21000,0,false",
        "9000,59000,0,true",
        "9000,61000,0,false"
    })
    void grantsGraceOnlyWhereItKeepsANodeFromBeingLeftOut(
            long elapsedSeconds, long remainingMillis, long lagMillis, boolean expectedGrace) {
        reportReady(0, "n1", "n2", "n3");
        report("n4", Phase.VERIFY, Duration.ofMillis(remainingMillis), 0, Duration.ofMillis(lagMillis));

        assertThat(decideAfter(elapsedSeconds * 1000))
                .isEqualTo(expectedGrace ? new Decision.Wait("grace period for n4") : new Decision.Reconfirm(1));
    }

    @Test
    void waitsBrieflyForNodeWithoutEstimate() {
        reportReady(0, "n1", "n2", "n3");
        report("n4", Phase.VERIFY, null, 0, Duration.ZERO);
        report("n5", Phase.VERIFY, null, 0, Duration.ofSeconds(2));

        assertThat(decideAfter(0)).isEqualTo(new Decision.Wait("grace period for n4"));
        assertThat(decideAfter(100)).isEqualTo(new Decision.Reconfirm(1));
    }

    @Test
    void keepsWaitingForACurrentNodeThroughOneLateReport() {
        reportReady(0, "n1", "n2", "n3");
        report("n4", Phase.MERGE, Duration.ofSeconds(10), 0, Duration.ZERO);
        assertThat(decideAfter(40_000)).isEqualTo(new Decision.Wait("grace period for n4"));

        expireReport("n4");

        assertThat(decideAfter(999)).isEqualTo(new Decision.Wait("grace period for n4"));
        assertThat(decideAfter(1)).isEqualTo(new Decision.Reconfirm(1));
    }

    @Test
    void endsTheWaitThroughALateReportWithTheGracePeriod() {
        reportReady(0, "n1", "n2", "n3");
        report("n4", Phase.VERIFY, Duration.ofMillis(300), 0, Duration.ZERO);
        assertThat(decideAfter(0)).isEqualTo(new Decision.Wait("grace period for n4"));
        assertThat(decideAfter(1700)).isEqualTo(new Decision.Wait("grace period for n4"));

        expireReport("n4");

        assertThat(decideAfter(299)).isEqualTo(new Decision.Wait("grace period for n4"));
        assertThat(decideAfter(1)).isEqualTo(new Decision.Reconfirm(1));
    }

    @Test
    void endsGracePeriodOfNodeThatNeverFinishes() {
        reportReady(0, "n1", "n2", "n3");
        report("n4", Phase.VERIFY, Duration.ofMillis(300), 0, Duration.ZERO);

        assertThat(decideAfter(0)).isInstanceOf(Decision.Wait.class);
        assertThat(decideAfter(2000)).isEqualTo(new Decision.Reconfirm(1));
    }

    @ParameterizedTest
    @CsvSource({"5,false", "600,true"})
    void switchesOverOnlyFromPrimaryThatStaysFarBehind(long remainingSeconds, boolean expectedSwitchover) {
        report("n1", Phase.BACKFILL, Duration.ofSeconds(remainingSeconds), 0, Duration.ZERO);
        report("n2", Phase.READY, Duration.ZERO, 0, Duration.ofSeconds(2));
        reportReady(0, "n3", "n4");
        Decision first = decideAfter(0);

        assertThat(first).isInstanceOf(Decision.Wait.class);
        assertThat(decideAfter(15_000)).isEqualTo(expectedSwitchover ? new Decision.Switchover("n3") : first);
    }

    @Test
    void keepsPrimaryWhoseProgressIsInterrupted() {
        reportReady(0, "n2", "n3", "n4");
        for (int cycle = 0; cycle < 5; cycle++) {
            for (Duration remainingTime : new Duration[] {null, Duration.ofMinutes(10), Duration.ofSeconds(5)}) {
                reportPrimaryProgress(0.5 + cycle / 10.0, remainingTime);
                assertThat(decideAfter(2_000)).isInstanceOf(Decision.Wait.class);
                assertThat(decideAfter(14_000)).isInstanceOf(Decision.Wait.class);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"120,false", "121,true"})
    void keepsPrimaryThatIsAtMostThreeTimesSlower(long remainingMinutes, boolean expectedSwitchover) {
        report("n1", Phase.BACKFILL, Duration.ofMinutes(remainingMinutes), 0, Duration.ZERO);
        reportReady(0, "n2", "n3", "n4");
        Decision first = decideAfter(Duration.ofHours(1).toMillis());

        assertThat(first).isInstanceOf(Decision.Wait.class);
        assertThat(decideAfter(15_000)).isEqualTo(expectedSwitchover ? new Decision.Switchover("n2") : first);
    }

    @ParameterizedTest
    @CsvSource({"0,15000", "0.5,120000"})
    void switchesOverFromPrimaryWithoutEstimateAfterTimeout(double fraction, long timeoutMillis) {
        reportReady(0, "n2", "n3", "n4");
        reportPrimaryProgress(fraction, null);

        assertThat(decideAfter(0)).isInstanceOf(Decision.Wait.class);
        assertThat(decideAfter(timeoutMillis - 1)).isInstanceOf(Decision.Wait.class);
        assertThat(decideAfter(1)).isEqualTo(new Decision.Switchover("n2"));
    }

    @Test
    void keepsProgressingPrimaryWhileItAppliesLargeWrites() {
        reportReady(0, "n2", "n3", "n4");
        for (int cycle = 0; cycle < 30; cycle++) {
            for (long lagMillis : new long[] {250, 0}) {
                report("n1", Phase.MERGE, Duration.ofMinutes(10), 0, Duration.ofMillis(lagMillis));
                assertThat(decideAfter(5_000)).isInstanceOf(Decision.Wait.class);
            }
        }

        assertThat(decideAfter(15_000)).isEqualTo(new Decision.Switchover("n2"));
    }

    @ParameterizedTest
    @CsvSource({"600,300,300000", "10,0,315000"})
    void switchesOverFromPrimaryWithConstantApplyLagOrEstimate(
            long remainingSeconds, long lagMillis, long timeoutMillis) {
        reportReady(0, "n2", "n3", "n4");
        report("n1", Phase.MERGE, Duration.ofSeconds(remainingSeconds), 0, Duration.ofMillis(lagMillis));

        assertThat(decideAfter(0)).isInstanceOf(Decision.Wait.class);
        assertThat(decideAfter(timeoutMillis - 1)).isInstanceOf(Decision.Wait.class);
        assertThat(decideAfter(1)).isEqualTo(new Decision.Switchover("n2"));
    }

    @Test
    void doesNotTolerateALongerDelayOfThePrimaryAfterAPostponement() {
        controls = new Controls(false, 0, true);
        reportReady(0, "n2", "n3", "n4");
        report("n1", Phase.MERGE, Duration.ofHours(1), 0, Duration.ZERO);
        assertThat(decideAfter(60_000)).isInstanceOf(Decision.Wait.class);

        controls = Controls.DEFAULT;
        assertThat(decideAfter(Duration.ofHours(10).toMillis())).isInstanceOf(Decision.Wait.class);

        assertThat(decideAfter(15_000)).isEqualTo(new Decision.Switchover("n2"));
    }

    @Test
    void variesTheFirstTargetOfASwitchoverBetweenEpochs() {
        reportReady(0, "n3", "n4", "n5");
        report("n1", Phase.FAILED, null, 0, Duration.ZERO);

        assertThat(Stream.of(0, 400_000, 800_000)
                        .map(nowNanos -> new CutOverDecider("n1", () -> 1, Duration.ofMinutes(1))
                                .decideNextStep(List.copyOf(voters.values()), controls, elapsedTime, nowNanos)))
                .doesNotHaveDuplicates()
                .hasOnlyElementsOfType(Decision.Switchover.class);
    }

    @Test
    void triesEachReadyNodeAsTheTargetOfASwitchover() {
        reportReady(0, "n3", "n4", "n5");
        report("n1", Phase.FAILED, null, 0, Duration.ZERO);

        assertThat(Stream.generate(() -> decideAfter(100)).limit(4))
                .containsExactlyElementsOf(Stream.of("n3", "n4", "n5", "n3")
                        .map(Decision.Switchover::new)
                        .toList());
    }

    @Test
    void switchesOverFromFailedPrimaryAndRollsBackOnceAMajorityHasFailed() {
        reportReady(0, "n3", "n4", "n5");
        report("n1", Phase.FAILED, null, 0, Duration.ZERO);
        report("n2", Phase.FAILED, null, 0, Duration.ZERO);
        assertThat(decideAfter(0)).isEqualTo(new Decision.Switchover("n3"));

        report("n3", Phase.FAILED, null, 0, Duration.ZERO);
        assertThat(decideAfter(0)).isInstanceOf(Decision.Rollback.class);
    }

    @ParameterizedTest
    @CsvSource({"0,5000", "380000,20000"})
    void rollsBackOnceEveryReadyNodeHasRefusedToReplaceAFailedPrimary(long buildMillis, long timeoutMillis) {
        reportReady(0, "n2", "n3", "n4");
        report("n1", Phase.FAILED, null, 0, Duration.ZERO);
        assertThat(List.of(decideAfter(buildMillis), decideAfter(0), decideAfter(0), decideAfter(0)))
                .allMatch(Decision.Switchover.class::isInstance);
        assertThat(decideAfter(timeoutMillis - 1)).isInstanceOf(Decision.Switchover.class);

        assertThat(decideAfter(1))
                .isInstanceOfSatisfying(
                        Decision.Rollback.class,
                        rollback -> assertThat(rollback.reason()).contains("primary n1", "refused a switchover"));
    }

    @Test
    void countsNoPauseOrRepeatedBuildTowardTheTimeoutOfARefusedSwitchover() {
        reportReady(0, "n2", "n3", "n4");
        report("n1", Phase.FAILED, null, 0, Duration.ZERO);
        Stream.of(0, 0, 0, 0, 3000).forEach(this::decideAfter);
        controls = new Controls(true, 0, false);
        assertThat(decideAfter(10_000)).isInstanceOf(Decision.Wait.class);
        controls = Controls.DEFAULT;
        report("n1", Phase.BACKFILL, Duration.ofSeconds(1), 0, Duration.ZERO);
        assertThat(decideAfter(10_000)).isInstanceOf(Decision.Wait.class);
        report("n1", Phase.FAILED, null, 0, Duration.ZERO);

        assertThat(decideAfter(10_000)).isInstanceOf(Decision.Switchover.class);
        assertThat(decideAfter(2000)).isInstanceOf(Decision.Rollback.class);
    }

    @ParameterizedTest
    @CsvSource({"FAILED,false,0", "FAILED,true,0", "BACKFILL,false,15000"})
    void replacesPrimaryThatCannotConfirmConflictsOfMajority(Phase primaryPhase, boolean postponed, long waitMillis) {
        controls = new Controls(false, 0, postponed);
        report("n1", primaryPhase, null, 0, Duration.ZERO);
        Stream.of("n2", "n3", "n4").forEach(node -> report(node, Phase.BLOCKED, null, 0, Duration.ZERO));
        if (waitMillis > 0) {
            assertThat(decideAfter(0)).isInstanceOf(Decision.Wait.class);
        }

        assertThat(decideAfter(waitMillis)).isInstanceOf(Decision.Switchover.class);
    }

    @Test
    void countsNoBlockedVoterTowardCutOver() {
        reportReady(9, "n1", "n2");
        Stream.of("n3", "n4").forEach(node -> report(node, Phase.BLOCKED, null, 9, Duration.ZERO));

        assertThat(decideAfter(0)).isEqualTo(new Decision.Wait("2 of 5 nodes are ready"));
    }

    @Test
    void waitsForFailedBuildsOfAMajorityInProportionToTheElapsedTime() {
        List<String> majority = List.of("n1", "n2", "n3");
        majority.forEach(node -> report(node, Phase.FAILED, null, 0, Duration.ZERO));
        assertThat(decideAfter(7_200_000)).isInstanceOf(Decision.Wait.class);
        assertThat(decideAfter(300_000)).isInstanceOf(Decision.Wait.class);

        // A build that repeats its failed task does not restart the timeout.
        report("n3", Phase.MERGE, null, 0, Duration.ZERO);
        assertThat(decideAfter(1000)).isInstanceOf(Decision.Wait.class);
        report("n3", Phase.FAILED, null, 0, Duration.ZERO);
        assertThat(decideAfter(1000)).isInstanceOf(Decision.Wait.class);

        assertThat(decideAfter(100_000)).isInstanceOf(Decision.Rollback.class);
    }

    @ParameterizedTest
    @CsvSource({
        "0,4999,false,false",
        "0,5000,false,true",
        "0,60000,true,false",
        "7200,300000,false,false",
        "7200,400000,false,true"
    })
    void rollsBackOnceOnlySilentVotersCouldCompleteAMajority(
            long elapsedSeconds, long silenceMillis, boolean postponed, boolean expectedRollback) {
        controls = new Controls(false, 0, postponed);
        reportReady(0, "n1", "n2");
        report("n3", Phase.FAILED, null, 0, Duration.ZERO);
        assertThat(decideAfter(elapsedSeconds * 1000)).isInstanceOf(Decision.Wait.class);
        assertThat(decideAfter(silenceMillis))
                .isInstanceOf(expectedRollback ? Decision.Rollback.class : Decision.Wait.class)
                .asString()
                .contains("no report from n4, n5");
    }

    @ParameterizedTest
    @CsvSource({"true,false", "false,true"})
    void waitsWhilePausedOrPostponed(boolean paused, boolean postponed) {
        controls = new Controls(paused, 0, postponed);
        reportReady(9, "n1", "n2", "n3", "n4", "n5");

        assertThat(decideAfter(0)).isInstanceOf(Decision.Wait.class);
    }

    private Decision decideAfter(long millis) {
        elapsedTime = elapsedTime.plusMillis(millis);
        return decider.decideNextStep(List.copyOf(voters.values()), controls, elapsedTime, elapsedTime.toNanos());
    }

    private void expireReport(String node) {
        voters.put(node, new VoterState(node, null, 0, Duration.ZERO));
    }

    private void reportPrimaryProgress(double fraction, Duration remainingTime) {
        ShadowProgress progress = new ShadowProgress(Phase.MERGE, 0, 0, fraction, null, 0, null);
        voters.put("n1", new VoterState("n1", new BuildReport(1, progress, remainingTime), 0, Duration.ZERO));
    }

    private void reportReady(long round, String... nodes) {
        Stream.of(nodes).forEach(node -> report(node, Phase.READY, Duration.ZERO, round, Duration.ZERO));
    }

    private void report(String node, Phase phase, Duration remainingTime, long round, Duration applyLag) {
        BuildReport report = new BuildReport(1, new ShadowProgress(phase, 0, 0, 0, null, 0, null), remainingTime);
        voters.put(node, new VoterState(node, report, round, applyLag));
    }
}
