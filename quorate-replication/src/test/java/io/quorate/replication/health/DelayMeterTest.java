package io.quorate.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelayMeterTest {
    private static final HealthSample.Load LOAD = new HealthSample.Load(0, 0, 0, 0);

    private final DelayMeter meter = new DelayMeter(20_000);

    @Test
    void countsPausesButNotOwnWorkOrCollections() {
        meter.recordTick(100_000, 5_000, 0);
        assertThat(meter.takeSample(0, LOAD).delayedPercent()).isEqualTo(60);

        meter.recordTick(100_000, 80_000, 0);
        assertThat(meter.takeSample(0, LOAD).delayedPercent()).isZero();
        assertThat(meter.takeSample(0, LOAD)).isNull();
    }

    @Test
    void estimatesFsyncDurationFromTicksThatWereNotLate() {
        for (int ageMicros : new int[] {10_000, 30_000, 50_000, 70_000, 90_000, 0}) {
            meter.recordTick(20_000, 0, ageMicros);
        }
        meter.recordTick(500_000, 480_000, 490_000);

        assertThat(meter.takeSample(0, LOAD).syncMicros()).isEqualTo(100_000);
    }
}
