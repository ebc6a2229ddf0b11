package io.quorate.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelayMeterTest {
    private static final HealthSample.Load LOAD = new HealthSample.Load(0, 0, 0, 0);

    private final DelayMeter meter = new DelayMeter(20_000);

    @Test
    void countsPausesButNotOwnWorkOrCollections() {
        meter.recordTick(100_000, 5_000, 0, 0);
        assertThat(meter.takeSample(0, LOAD).delayedPercent()).isEqualTo(60);

        meter.recordTick(100_000, 80_000, 0, 0);
        assertThat(meter.takeSample(0, LOAD).delayedPercent()).isZero();
        assertThat(meter.takeSample(0, LOAD)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"3600, 70000, 0", "3600, 0, 60", "1000, 70000, 60"})
    void countsWaitsForAProcessorOnlyIfNoneIsIdle(long availableMillicores, long runQueueMicros, long expectedPercent) {
        meter.recordTick(100_000, 5_000, runQueueMicros, 0);

        assertThat(meter.takeSample(0, new HealthSample.Load(900, availableMillicores, 0, 0))
                        .delayedPercent())
                .isEqualTo(expectedPercent);
    }

    @Test
    void estimatesFsyncDurationFromTicksThatWereNotLate() {
        for (int ageMicros : new int[] {10_000, 30_000, 50_000, 70_000, 90_000, 0}) {
            meter.recordTick(20_000, 0, 0, ageMicros);
        }
        meter.recordTick(500_000, 480_000, 0, 490_000);

        assertThat(meter.takeSample(0, LOAD).syncMicros()).isEqualTo(100_000);
    }
}
