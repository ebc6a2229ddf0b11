package io.quorate.migration.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.quorate.platform.IoBudget;
import java.time.Instant;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives a primary's and a replica's pacer in simulated time, with one write each millisecond. */
class PacerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int WORKER_COUNT = 8;

    private final Pacer primary = new Pacer(WORKER_COUNT, IoBudget.UNLIMITED, this::getWallTime);
    private final Pacer replica = new Pacer(WORKER_COUNT, IoBudget.UNLIMITED, this::getWallTime);
    private final long startNanos = System.nanoTime();
    private long nowNanos = startNanos;

    @Test
    void startsAtTheFloorAndUsesEveryWorkerWhileLatencyStaysAtItsBaseline() {
        simulateCommits(primary, 10_000, () -> 20, false);
        assertThat(getBudget(replica)).isEqualTo(Pacer.MIN_BUDGET);

        simulateCommits(primary, 10_000, () -> 20, true);

        assertThat(getBudget(replica)).isEqualTo(WORKER_COUNT);
        assertThat(replica.getThrottleReason()).isNull();
    }

    @Test
    void usesEveryWorkerAtOnceOnAnIdleNodeUnlessItsRequestsAreSlow() {
        assertThat(getBudget(replica)).isEqualTo(WORKER_COUNT);

        nowNanos += 100 * MILLISECOND;
        replica.acceptWriteReading(new LatencyReading(MILLISECOND, 1, 0), false);
        replica.chargeWork(0, nowNanos);

        assertThat(getBudget(replica)).isEqualTo(Pacer.MIN_BUDGET);
    }

    @ParameterizedTest
    @ValueSource(longs = {30, 60})
    void slowsEveryNodeToTheFloorWhenWriteLatencyRises(long latencyMillis) {
        simulateCommits(primary, 10_000, () -> 20, false);
        simulateCommits(primary, 10_000, () -> 20, true);
        simulateCommits(primary, 1000, () -> latencyMillis, true);

        assertThat(getBudget(primary)).isEqualTo(Pacer.MIN_BUDGET);
        assertThat(getBudget(replica)).isEqualTo(Pacer.MIN_BUDGET);
        assertThat(replica.getThrottleReason()).startsWith("write_latency(p99>26.");
    }

    /** Stalls of 30 ms delay a share of the writes that reaches 1% at a budget of {@code limitingBudget}. */
    @ParameterizedTest
    @ValueSource(doubles = {1.5, 3, 6})
    void keepsSlowWritesBelowOnePercentAndUsesTheRoomThatLeaves(double limitingBudget) {
        double[] dueStallCount = {0};
        int[] remainingStallMillis = {0};
        int[] slowWriteCount = {0};
        double[] budgetSum = {0};
        int writeCount = 55_000;
        simulateCommits(primary, 10_000, () -> 5, false);

        simulateCommits(
                primary,
                writeCount,
                () -> {
                    budgetSum[0] += getBudget(replica);
                    dueStallCount[0] += 0.01 / 30 * Math.pow(getBudget(replica) / limitingBudget, 2);
                    if (dueStallCount[0] >= 1) {
                        dueStallCount[0]--;
                        remainingStallMillis[0] = 30;
                    }
                    boolean isSlow = remainingStallMillis[0]-- > 0;
                    slowWriteCount[0] += isSlow ? 1 : 0;
                    return isSlow ? 20 : 5;
                },
                true);

        assertThat(slowWriteCount[0]).isLessThan(writeCount / 100);
        assertThat(budgetSum[0] / writeCount).isGreaterThan(limitingBudget / 2);
    }

    @Test
    void growsAgainOnlyOnceAStallIsOffsetByFastWrites() {
        simulateCommits(primary, 10_000, () -> 20, false);
        simulateCommits(primary, 1000, () -> 100, true);

        simulateCommits(primary, 9000, () -> 20, true);
        assertThat(getBudget(replica)).isEqualTo(Pacer.MIN_BUDGET);

        simulateCommits(primary, 8000, () -> 20, true);
        assertThat(getBudget(replica)).isEqualTo(WORKER_COUNT);
    }

    @Test
    void ignoresOneStallInTheBaseline() {
        simulateCommits(primary, 7000, () -> 20, false);
        simulateCommits(primary, 500, () -> 200, false);
        simulateCommits(primary, 3000, () -> 20, false);

        simulateCommits(primary, 5000, () -> 40, true);

        assertThat(getBudget(replica)).isEqualTo(Pacer.MIN_BUDGET);
    }

    @Test
    void growsSoonAfterABacklogOnAnotherHost() {
        for (int step = 0; step < 200; step++) {
            nowNanos += 50 * MILLISECOND;
            double excess = step < 20 ? 1 : 0;
            replica.recordAppliedEntries(1000, nowNanos);
            replica.acceptWriteReading(new LatencyReading(MILLISECOND, excess, excess).keepOnlyBacklog(), false);
            replica.chargeWork(0, nowNanos);
        }

        assertThat(getBudget(replica)).isEqualTo(WORKER_COUNT);
    }

    @Test
    void keepsTheLimitAfterPromotion() {
        simulateCommits(primary, 10_000, () -> 20, false);
        simulateCommits(primary, 1000, () -> 20, true);

        simulateCommits(replica, 10_000, () -> 20, true);

        assertThat(getBudget(replica)).isEqualTo(WORKER_COUNT);
    }

    @Test
    void startsALaterBuildAtTheFloorAgain() {
        simulateCommits(primary, 10_000, () -> 20, false);
        simulateCommits(primary, 10_000, () -> 20, true);
        simulateCommits(primary, 20_000, () -> 20, false);

        simulateCommits(primary, 1, () -> 20, true);

        assertThat(getBudget(replica)).isLessThan(1.1 * Pacer.MIN_BUDGET);
    }

    @Test
    void pausesBuildsAtOnePromotionInTenSeconds() {
        replica.recordEpoch(1, nowNanos);
        assertThat(replica.chargeWork(0, nowNanos)).isZero();

        replica.recordEpoch(2, nowNanos);
        assertThat(replica.chargeWork(0, nowNanos)).isEqualTo(500 * MILLISECOND);

        nowNanos += 3000 * MILLISECOND;
        replica.recordEpoch(3, nowNanos);
        assertThat(replica.chargeWork(0, nowNanos)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 500", "1500, 2000", "9000, 4500"})
    void pausesAfterAPromotionForAsLongAsItsBacklogLasts(int backlogMillis, int expectedMillis) {
        simulateCommits(primary, 10_000, () -> 20, false);
        replica.recordEpoch(1, nowNanos);
        replica.recordEpoch(2, nowNanos);
        int pauseMillis = 0;

        for (; replica.chargeWork(0, nowNanos) > 0; pauseMillis++) {
            long latencyMillis = pauseMillis < backlogMillis ? 200 : 20;
            simulateCommits(primary, 1, () -> latencyMillis, true);
        }

        assertThat(pauseMillis).isCloseTo(expectedMillis, within(100));
    }

    @Test
    void givesABuildThatIsBehindAHigherFloorUntilItHasCaughtUp() {
        simulateCommits(primary, 10_000, () -> 20, false);
        simulateCommits(primary, 1000, () -> 60, true);

        replica.acceptWriteReading(new LatencyReading(MILLISECOND, 1, 0), true);
        assertThat(getBudget(replica)).isEqualTo(Pacer.CATCH_UP_BUDGET);

        replica.acceptWriteReading(new LatencyReading(MILLISECOND, 1, 0), false);
        assertThat(getBudget(replica)).isEqualTo(Pacer.MIN_BUDGET);
    }

    @Test
    void knowsTheLimitIfPromotedJustBeforeAMigration() {
        for (int second = 0; second < 10; second++) {
            simulateCommits(primary, 1000, () -> 20, false);
            primary.pollWriteLimit().ifPresent(reading -> replica.acceptWriteReading(reading, false));
        }

        simulateCommits(replica, 10_000, () -> 20, true);

        assertThat(getBudget(replica)).isEqualTo(WORKER_COUNT);
    }

    @Test
    void adoptsALatencyThatPersistsWhileTheBuildsPause() {
        simulateCommits(primary, 10_000, () -> 20, false);

        simulateCommits(primary, 200_000, () -> 40, true);

        assertThat(getBudget(replica)).isEqualTo(WORKER_COUNT);
    }

    private double getBudget(Pacer pacer) {
        return pacer.getBudget(nowNanos);
    }

    private Instant getWallTime() {
        return Instant.parse("2027-01-01T00:00:00Z").plusNanos(nowNanos - startNanos);
    }

    private void simulateCommits(Pacer committer, int writeCount, LongSupplier latencyMillis, boolean isBuilding) {
        for (int step = 0; step < writeCount; step++) {
            nowNanos += MILLISECOND;
            primary.recordAppliedEntries(1, nowNanos);
            replica.recordAppliedEntries(1, nowNanos);
            committer.recordWriteLatency(latencyMillis.getAsLong() * MILLISECOND, nowNanos);
            if (isBuilding) {
                committer.pollWriteReading(nowNanos).ifPresent(reading -> {
                    primary.acceptWriteReading(reading, false);
                    replica.acceptWriteReading(reading, false);
                });
                primary.chargeWork(0, nowNanos);
                replica.chargeWork(0, nowNanos);
            }
        }
    }
}
