package io.quorate.migration.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives a primary's and a replica's pacer in simulated time. */
class PacerTest {
    private static final long MILLISECOND = 1_000_000;

    private boolean hasSpareTime;
    private final Pacer primary = new Pacer(8, () -> false, this::getWallTime);
    private final Pacer replica = new Pacer(8, () -> hasSpareTime, this::getWallTime);
    private long nowNanos = System.nanoTime();

    @Test
    void usesEveryWorkerWhileLatencyStaysAtItsBaseline() {
        simulateCommits(primary, 20, false);
        simulateCommits(primary, 20, true);

        assertThat(replica.getBudget()).isEqualTo(8);
        assertThat(replica.getThrottleReason()).isNull();
    }

    @Test
    void slowsEveryNodeToTheFloorWhenWriteLatencyRises() {
        simulateCommits(primary, 20, false);
        simulateCommits(primary, 40, true);

        assertThat(primary.getBudget()).isEqualTo(1);
        assertThat(replica.getBudget()).isEqualTo(1);
        assertThat(replica.getThrottleReason()).startsWith("write_latency(p99>26.");
    }

    @Test
    void keepsTheLimitAfterPromotion() {
        simulateCommits(primary, 20, false);
        simulateCommits(primary, 40, true);
        simulateCommits(replica, 20, true);

        assertThat(replica.getBudget()).isEqualTo(8);
    }

    @ParameterizedTest
    @CsvSource({"30, 2", "60, 1"})
    void keepsHigherFloorWithSpareTimeUnlessOverloaded(long latencyMillis, double expectedBudget) {
        hasSpareTime = true;
        simulateCommits(primary, 20, false);
        simulateCommits(primary, latencyMillis, true);

        assertThat(replica.getBudget()).isEqualTo(expectedBudget);
    }

    @Test
    void pausesBuildsAtOnePromotionInTenSeconds() {
        replica.recordEpoch(1, nowNanos);
        assertThat(replica.chargeWork(0, nowNanos)).isZero();

        replica.recordEpoch(2, nowNanos);
        assertThat(replica.chargeWork(0, nowNanos)).isGreaterThan(1900 * MILLISECOND);

        nowNanos += 3000 * MILLISECOND;
        replica.recordEpoch(3, nowNanos);
        assertThat(replica.chargeWork(0, nowNanos)).isZero();
    }

    @Test
    void adoptsALatencyThatPersistsWhileTheBuildsPause() {
        simulateCommits(primary, 20, false);
        for (int seconds = 0; seconds < 200; seconds += 10) {
            simulateCommits(primary, 40, true);
        }

        assertThat(replica.getBudget()).isEqualTo(8);
    }

    private Instant getWallTime() {
        return Instant.parse("2027-01-01T00:00:00Z").plusNanos(nowNanos);
    }

    private void simulateCommits(Pacer committer, long latencyMillis, boolean isBuilding) {
        for (int step = 0; step < 10_000; step++) {
            nowNanos += MILLISECOND;
            committer.recordWriteLatency(latencyMillis * MILLISECOND, nowNanos);
            if (isBuilding) {
                committer.pollWriteReading(nowNanos).ifPresent(reading -> {
                    primary.acceptWriteReading(reading);
                    replica.acceptWriteReading(reading);
                });
                primary.chargeWork(MILLISECOND, nowNanos);
                replica.chargeWork(MILLISECOND, nowNanos);
            }
        }
    }
}
