package io.quorate.migration;

import io.quorate.migration.pacing.Pacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Converts the work of a build to elapsed time on this node (journal/dry-run-estimate.md). Pacing makes the ratio of
 * the two depend on the clients' load, so it is taken from the last long build at a similar write rate. Without such a
 * build it is the number of workers that the pacer is expected to allow. Thread-safe.
 */
public final class BuildSpeed {
    /** Flushes, catch-up and the cut-over, which do not depend on the table's size. */
    private static final Duration FIXED_TIME = Duration.ofMillis(200);

    private static final Duration MIN_MEASURED_WORK = Duration.ofSeconds(2);
    private static final long RATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Below this write rate, too few writes are delayed for the pacer to slow a build. */
    private static final double MAX_IDLE_WRITES_PER_SECOND = 100;

    private static final double MAX_SIMILAR_RATE_RATIO = 2;

    /** The share of the node's processors that the clients' load is assumed to leave to a build. */
    private static final double LOADED_PROCESSOR_SHARE = 0.5;

    private record Measurement(double writesPerSecond, double speedup) {}

    private record LogSample(long appliedIndex, long timeNanos) {}

    private final Pacer pacer;

    /** Oldest first. No two have similar write rates. */
    private final List<Measurement> measurements = new ArrayList<>();

    private @Nullable LogSample lastSample;
    private double writesPerSecond = MAX_IDLE_WRITES_PER_SECOND;

    BuildSpeed(Pacer pacer) {
        this.pacer = pacer;
    }

    /** Returns the time at the current write rate, if this node has {@code processorCount} processors to itself. */
    public synchronized Duration estimateTime(BuildEstimate estimate, double processorCount) {
        if (estimate.workTime().isZero()) {
            return Duration.ZERO;
        }
        double speedup = measurements.reversed().stream()
                .filter(this::hasSimilarRate)
                .mapToDouble(Measurement::speedup)
                .findFirst()
                .orElse(assumeSpeedup(processorCount));
        return FIXED_TIME.plusNanos((long) (estimate.workTime().toNanos() / speedup));
    }

    private double assumeSpeedup(double processorCount) {
        return writesPerSecond > MAX_IDLE_WRITES_PER_SECOND
                ? Math.min(Pacer.MIN_BUDGET, LOADED_PROCESSOR_SHARE * processorCount)
                : Math.min(pacer.getWorkerCount(), processorCount);
    }

    /** Measures the write rate. Each write transaction is one log entry. */
    synchronized void recordAppliedIndex(long appliedIndex, long nowNanos) {
        if (lastSample != null) {
            long intervalNanos = nowNanos - lastSample.timeNanos();
            if (intervalNanos < RATE_INTERVAL_NANOS) {
                return;
            }
            writesPerSecond = Math.max(
                    MAX_IDLE_WRITES_PER_SECOND, (appliedIndex - lastSample.appliedIndex()) * 1e9 / intervalNanos);
        }
        lastSample = new LogSample(appliedIndex, nowNanos);
    }

    /** Records a build that has just ended, and that ran from its start without a pause or a rate limit. */
    synchronized void recordBuild(BuildEstimate estimate, Duration elapsedTime) {
        if (estimate.workTime().compareTo(MIN_MEASURED_WORK) >= 0) {
            long buildNanos = Math.max(elapsedTime.minus(FIXED_TIME).toNanos(), elapsedTime.toNanos() / 2);
            measurements.removeIf(this::hasSimilarRate);
            measurements.add(new Measurement(
                    writesPerSecond, (double) estimate.workTime().toNanos() / buildNanos));
        }
    }

    private boolean hasSimilarRate(Measurement measurement) {
        double ratio = measurement.writesPerSecond() / writesPerSecond;
        return Math.max(ratio, 1 / ratio) <= MAX_SIMILAR_RATE_RATIO;
    }
}
