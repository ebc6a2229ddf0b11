package io.quorate.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BuildSpeedTest {
    private final Pacer pacer = new Pacer(8);
    private final BuildSpeed speed = new BuildSpeed(pacer);
    private long appliedIndex;
    private long nowNanos;

    @Test
    void assumesAllWorkersOnlyOnAnIdleNodeWithEnoughProcessors() {
        assertThat(estimateSeconds(16)).isEqualTo(50);
        assertThat(estimateSeconds(2)).isEqualTo(200);

        setWriteRate(5000);

        assertThat(estimateSeconds(16))
                .isEqualTo(Math.round(400 / Pacer.MIN_BUDGET))
                .isGreaterThanOrEqualTo(200);
    }

    @Test
    void scalesEstimatesByTheLastLongBuildAtASimilarWriteRate() {
        speed.recordBuild(createEstimate(100), Duration.ofMillis(25_200));
        setWriteRate(5000);
        speed.recordBuild(createEstimate(100), Duration.ofMillis(200_200));
        speed.recordBuild(createEstimate(1), Duration.ofSeconds(9));

        setWriteRate(7000);
        assertThat(estimateSeconds(16)).isEqualTo(800);
        setWriteRate(0);
        assertThat(estimateSeconds(16)).isEqualTo(100);
    }

    private void setWriteRate(long writesPerSecond) {
        speed.recordAppliedIndex(appliedIndex, nowNanos);
        appliedIndex += 10 * writesPerSecond;
        nowNanos += Duration.ofSeconds(10).toNanos();
        speed.recordAppliedIndex(appliedIndex, nowNanos);
    }

    private long estimateSeconds(int processorCount) {
        return speed.estimateTime(createEstimate(400), processorCount).toSeconds();
    }

    private static BuildEstimate createEstimate(long workSeconds) {
        return new BuildEstimate(1, 1, 0, Duration.ofSeconds(workSeconds));
    }
}
