package io.quorate.node.health;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.quorate.node.metrics.SystemClocks;
import io.quorate.platform.ProcessLoadSampler;
import io.quorate.replication.health.DelayMeter;
import io.quorate.replication.health.HealthSample;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Takes this node's {@link HealthSample}s. One thread calls {@link #takeSample}. */
final class HealthSampler implements AutoCloseable {
    private final SystemClocks clocks = new SystemClocks();
    private final ProcessLoadSampler loadSampler = new ProcessLoadSampler();
    private final DelayMeter meter;
    private final LongSupplier syncAgeNanos;
    private final LongSupplier readLatencyNanos;
    private final Future<?> timer;

    // Confined to the replication thread.
    private boolean hasTicked;
    private long lastTickNanos;
    private long lastBusyNanos;

    HealthSampler(
            ScheduledExecutorService replicationThread,
            Duration tickPeriod,
            LongSupplier syncAgeNanos,
            LongSupplier readLatencyNanos) {
        this.syncAgeNanos = syncAgeNanos;
        this.readLatencyNanos = readLatencyNanos;
        meter = new DelayMeter(NANOSECONDS.toMicros(tickPeriod.toNanos()));
        timer = replicationThread.scheduleWithFixedDelay(this::recordTick, 0, tickPeriod.toNanos(), NANOSECONDS);
    }

    private void recordTick() {
        long ageNanos = syncAgeNanos.getAsLong();
        long busyNanos = clocks.getProcessorNanos() + clocks.getCollectionNanos();
        long nowNanos = clocks.getNanos();
        if (hasTicked) {
            meter.recordTick(
                    NANOSECONDS.toMicros(nowNanos - lastTickNanos),
                    NANOSECONDS.toMicros(busyNanos - lastBusyNanos),
                    NANOSECONDS.toMicros(ageNanos));
        }
        hasTicked = true;
        lastTickNanos = nowNanos;
        lastBusyNanos = busyNanos;
    }

    /** Returns null if the replication thread has not run since the last call. */
    @Nullable
    HealthSample takeSample() {
        ProcessLoadSampler.Load load = loadSampler.sampleLoad();
        return meter.takeSample(
                NANOSECONDS.toMicros(readLatencyNanos.getAsLong()),
                new HealthSample.Load(
                        Math.round(1000 * load.usedProcessors()),
                        Math.round(1000 * load.availableProcessors()),
                        Math.round(load.readsPerSecond()),
                        Math.round(load.bytesPerSecond())));
    }

    @Override
    public void close() {
        timer.cancel(false);
    }
}
