package io.quorate.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BuildSpeedTest {
    @Test
    void scalesEstimatesByTheLastLongBuildOnly() {
        BuildSpeed speed = new BuildSpeed(4);
        assertThat(speed.estimateTime(createEstimate(400)).toSeconds()).isEqualTo(100);

        speed.recordBuild(createEstimate(100), Duration.ofMillis(50_200));
        speed.recordBuild(createEstimate(1), Duration.ofSeconds(9));

        assertThat(speed.estimateTime(createEstimate(400)).toSeconds()).isEqualTo(200);
    }

    private static BuildEstimate createEstimate(long workSeconds) {
        return new BuildEstimate(1, 1, 0, Duration.ofSeconds(workSeconds));
    }
}
