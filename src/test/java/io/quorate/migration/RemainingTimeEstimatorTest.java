package io.quorate.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.shadow.ShadowProgress;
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

        ShadowProgress progress =
                new ShadowProgress(ShadowProgress.Phase.BACKFILL, 150_000, 300_000, 0.5, null, 0, null);
        Duration extrapolatedTime = Duration.ofMinutes(3);

        assertThat(RemainingTimeEstimator.correctForRateLimit(extrapolatedTime, progress, 1000))
                .isEqualTo(Duration.ofSeconds(150));
        assertThat(RemainingTimeEstimator.correctForRateLimit(extrapolatedTime, progress, 100_000))
                .isEqualTo(extrapolatedTime);
    }

    private Duration estimateAt(int seconds, double fraction) {
        return estimator.estimateRemainingTime(fraction, TimeUnit.SECONDS.toNanos(seconds));
    }
}
