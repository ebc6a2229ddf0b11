package io.quorate.migration.pacing;

import io.quorate.platform.Probe;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.quorate.platform.BackgroundScheduler;
import io.quorate.platform.IoBudget;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the builds of one node the processor time that its foreground latencies leave free. Thread-safe.
 *
 * <p>The budget, in processors, grows while every signal stays near its value without
 * builds, and shrinks otherwise. A migration raises latencies a little at any speed, so only overload takes the budget
 * below a base value, and nothing takes it below a floor (journal/background-scheduling.md). Every node's build affects
 * the write latency but only the primary can measure it, so the primary shares its readings.
 */
public final class Pacer {
    private static final long ADJUSTMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    /** The budget is steady when this share of the samples exceeds the limit, which keeps the p99 below it. */
    private static final double TARGET_EXCESS = 0.004;
    /** Bounds the effect of one interval, because a stall can have a cause other than the build. */
    private static final double MAX_COUNTED_EXCESS = 0.06;

    /** Below the base value, the budget is steady when this share of the samples shows overload. */
    private static final double TARGET_OVERLOAD = 0.02;

    private static final long PROMOTION_PAUSE_NANOS = MILLISECONDS.toNanos(2000);

    /** Lets a build finish however often the primary changes. */
    private static final long MIN_PAUSE_INTERVAL_NANOS = 5 * PROMOTION_PAUSE_NANOS;

    private static final double GAIN = 4;

    private final LatencySignal writeLatency = new LatencySignal(MILLISECONDS.toNanos(2));
    private final LatencySignal readLatency = new LatencySignal(MILLISECONDS.toNanos(5));
    private final LatencySignal applyLag = new LatencySignal(MILLISECONDS.toNanos(250));
    private final Map<String, LatencySignal> localSignals = Map.of("read_latency", readLatency, "apply_lag", applyLag);
    private final Map<String, LatencyReading> unusedReadings = new HashMap<>();
    private final RateLimiter workerTime = new RateLimiter();
    private final BaselinePauses baselinePauses;
    private final IoBudget ioBudget;
    private final int workerCount;
    private final double minBudget;
    private final double baseBudget;
    private final BooleanSupplier hasSpareTime;
    private double budget;
    private long adjustmentNanos = System.nanoTime();
    private long writeReadingNanos = adjustmentNanos;
    private long nextPauseNanos = adjustmentNanos;
    private long pauseEndNanos = adjustmentNanos;
    private long lastEpoch;
    private volatile @Nullable String throttleReason;

    /** Creates a pacer that does not limit disk I/O. */
    public Pacer() {
        this(IoBudget.UNLIMITED);
    }

    public Pacer(IoBudget ioBudget) {
        this(
                Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, 8),
                ioBudget,
                BackgroundScheduler::hasSpareTime,
                InstantSource.system());
    }

    public Pacer(int workerCount) {
        this(workerCount, BackgroundScheduler::hasSpareTime, InstantSource.system());
    }

    Pacer(int workerCount, BooleanSupplier hasSpareTime, InstantSource clock) {
        this(workerCount, IoBudget.UNLIMITED, hasSpareTime, clock);
    }

    private Pacer(int workerCount, IoBudget ioBudget, BooleanSupplier hasSpareTime, InstantSource clock) {
        this.ioBudget = ioBudget;
        baselinePauses = new BaselinePauses(clock);
        this.hasSpareTime = hasSpareTime;
        this.workerCount = workerCount;
        minBudget = Math.max(0.5, workerCount / 8.0);
        baseBudget = Math.max(minBudget, workerCount / 4.0);
        budget = Probe.BUDGET > 0 ? Probe.BUDGET : baseBudget;
        if (ioBudget != IoBudget.UNLIMITED && Probe.BUDGET > 0) {
            Probe.workerCharge = nanos -> workerTime.reserve((long) (nanos / Probe.BUDGET), System.nanoTime());
        }
    }

    /** Records the time from the arrival of a write statement to its reply. A sample of the writes is enough. */
    public void recordWriteLatency(long nanos, long nowNanos) {
        writeLatency.recordSample(nanos, nowNanos);
    }

    /** On the primary, during migrations: returns the reading to pass to every node's pacer, if one is due. */
    public synchronized Optional<LatencyReading> pollWriteReading(long nowNanos) {
        if (nowNanos - writeReadingNanos < ADJUSTMENT_INTERVAL_NANOS
                || baselinePauses.pollRemainingNanos(nowNanos) > 0) {
            return Optional.empty();
        }
        writeReadingNanos = nowNanos;
        return Optional.of(writeLatency.takeReading());
    }

    /** Uses a reading of the primary, and keeps its limit in case this node is promoted. */
    public synchronized void acceptWriteReading(LatencyReading reading) {
        writeLatency.setLimit(reading.limitNanos());
        unusedReadings.put("write_latency", reading);
    }

    /** Records the duration of a short read. A sample of the reads is enough. */
    public void recordReadLatency(long nanos) {
        readLatency.recordSample(nanos, System.nanoTime());
    }

    /** Records the time from commit to apply of the oldest entry in a batch. */
    public void recordApplyLag(long nanos) {
        applyLag.recordSample(nanos, System.nanoTime());
    }

    /** Pauses the builds while clients reconnect to a new primary and send their backlog (journal/failover-tail.md). */
    public synchronized void recordEpoch(long epoch, long nowNanos) {
        if (epoch != lastEpoch && lastEpoch > 0 && nowNanos - nextPauseNanos >= 0) {
            workerTime.reserve(PROMOTION_PAUSE_NANOS, nowNanos);
            pauseEndNanos = nowNanos + PROMOTION_PAUSE_NANOS;
            nextPauseNanos = nowNanos + MIN_PAUSE_INTERVAL_NANOS;
        }
        lastEpoch = epoch;
    }

    /** Returns the number of worker threads that the node's builds may use. */
    public int getWorkerCount() {
        return workerCount;
    }

    /** Returns the number of workers that a build keeps while it raises the foreground latencies. */
    public double getBudgetUnderLoad() {
        return hasSpareTime.getAsBoolean() ? baseBudget : minBudget;
    }

    /** Returns the signal that last reduced the budget, or null if the budget is at its maximum. */
    @Nullable
    String getThrottleReason() {
        return throttleReason;
    }

    /** Returns the disk credit of the node's builds. */
    IoBudget getIoBudget() {
        return ioBudget;
    }

    synchronized double getBudget() {
        return budget;
    }

    /** Charges {@code workNanos} of processor time to the budget, and returns the nanoseconds that it must sleep. */
    synchronized long chargeWork(long workNanos, long nowNanos) {
        long pauseNanos = baselinePauses.pollRemainingNanos(nowNanos);
        if (pauseNanos > 0) {
            return pauseNanos;
        }

        adjustBudgetIfDue(nowNanos);
        return workerTime.reserve((long) (workNanos / budget), nowNanos);
    }

    /**
     * Returns whether tasks in the idle class, which need no budget, must wait. A build that has them calls it
     * continually, which keeps its latencies out of the baselines.
     */
    synchronized boolean pollPause(long nowNanos) {
        if (baselinePauses.pollRemainingNanos(nowNanos) > 0) {
            return true;
        }
        adjustBudgetIfDue(nowNanos);
        return nowNanos - pauseEndNanos < 0 || (Probe.BUDGET > 0 && workerTime.reserve(0, nowNanos) > 0);
    }

    private void adjustBudgetIfDue(long nowNanos) {
        if (nowNanos - adjustmentNanos < ADJUSTMENT_INTERVAL_NANOS) {
            return;
        }
        adjustmentNanos = nowNanos;
        localSignals.forEach((name, signal) -> unusedReadings.put(name, signal.takeReading()));
        Map.Entry<String, LatencyReading> worst = Collections.max(
                unusedReadings.entrySet(),
                Comparator.comparingDouble(entry -> entry.getValue().excessFraction()));
        budget = Probe.BUDGET > 0 ? Probe.BUDGET : Math.clamp(computeNextBudget(worst.getValue()), minBudget, workerCount);
        if (worst.getValue().excessFraction() > TARGET_EXCESS) {
            throttleReason = String.format(
                    Locale.ROOT,
                    "%s(p99>%.1fms)",
                    worst.getKey(),
                    worst.getValue().limitNanos() / 1e6);
        } else if (budget == workerCount) {
            throttleReason = null;
        }
        unusedReadings.clear();
    }

    private double computeNextBudget(LatencyReading reading) {
        double base = hasSpareTime.getAsBoolean() ? baseBudget : minBudget;
        return Math.max(
                scaleBudget(reading.excessFraction(), TARGET_EXCESS),
                Math.min(base, scaleBudget(reading.overloadFraction(), TARGET_OVERLOAD)));
    }

    private double scaleBudget(double fraction, double targetFraction) {
        return budget * Math.exp(GAIN * (targetFraction - Math.min(fraction, MAX_COUNTED_EXCESS)));
    }
}
