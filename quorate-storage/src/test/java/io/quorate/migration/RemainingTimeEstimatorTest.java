package io.quorate.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RemainingTimeEstimatorTest {
    private final RemainingTimeEstimator estimator = new RemainingTimeEstimator();

    @Test
    void extrapolatesRecentRateAndGivesNoEstimateForAStalledBuild() {
        assertThat(estimateAt(0, 0)).isNull();
        assertThat(estimateAt(2, 0.25)).isEqualTo(Duration.ofSeconds(6));
        assertThat(estimateAt(11, 0.25)).isNull();
    }

    @Test
    void ignoresProgressFromBeforeARebuild() {
        estimateAt(0, 0.75);
        estimateAt(1, 0);

        assertThat(estimateAt(2, 0.5)).isEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void givesNoEstimateFromTheFirstProgressOfASlowBuild() {
        estimateAt(0, 0);

        assertThat(estimateAt(2, 0.0001)).isNull();
        assertThat(estimateAt(10, 0.005)).isCloseTo(Duration.ofSeconds(1990), Duration.ofSeconds(1));
    }

    @Test
    void takesTheTimeFromTheRateLimitUnlessTheBuildIsSlower() {

        estimateAt(0, 0);
        long nowNanos = TimeUnit.SECONDS.toNanos(10);

        assertThat(estimator.estimateLimitedTime(0.0625, 120_000, 1000, nowNanos))
                .isEqualTo(Duration.ofMinutes(2));
        assertThat(estimator.estimateLimitedTime(0.0625, 120_000, 100_000, nowNanos))
                .isEqualTo(Duration.ofSeconds(150));
    }

    @Test
    void assumesALowRateLimitAfterARestartUntilTheBuildHasStalled() {
        assertThat(estimator.estimateLimitedTime(0.5, 120_000, 1000, 0)).isEqualTo(Duration.ofMinutes(2));
        assertThat(estimator.estimateLimitedTime(0.5, 120_000, 1000, TimeUnit.SECONDS.toNanos(10)))
                .isNull();
    }

    private Duration estimateAt(int seconds, double fraction) {
        return estimator.estimateRemainingTime(fraction, TimeUnit.SECONDS.toNanos(seconds));
    }
}
