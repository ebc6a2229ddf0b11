package io.quorate.migration.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThrottleTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int BYTES_PER_CLOCK_READ = 32 << 10;

    private final Pacer pacer = new Pacer(1);
    private long nowNanos = System.nanoTime();
    private long processorNanos;
    private final Throttle throttle = new Throttle(pacer, () -> nowNanos, () -> processorNanos);

    @Test
    void chargesOnlyProcessorTimeOfWorkerThatWaited() {
        try (Throttle.WorkMeter meter = throttle.startTask()) {
            nowNanos += 1000 * MILLISECOND;
            processorNanos += 2 * MILLISECOND;
            meter.recordEntry(BYTES_PER_CLOCK_READ);
        }

        assertThat(pacer.chargeWork(0, nowNanos)).isZero();
    }

    @Test
    void delaysWorkerThatExceedsItsBudget() {
        try (Throttle.WorkMeter meter = throttle.startTask()) {
            nowNanos += 1000 * MILLISECOND;
            processorNanos += 30 * MILLISECOND;
            meter.recordEntry(BYTES_PER_CLOCK_READ);
        }

        // At half a processor the work takes 60 ms, of which the limiter's burst covers 20.
        assertThat(pacer.chargeWork(0, nowNanos)).isBetween(38 * MILLISECOND, 40 * MILLISECOND);
    }
}
