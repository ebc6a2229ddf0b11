package io.quorate.sql.overload;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Samples the delays of one kind of statement, and enforces the limit of a {@link RateController} on it. It has no thread:
 * the first statement after an interval evaluates it. Thread-safe.
 */
public final class LoadShedder {
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An event loop starts its statements in bursts, so the unused admissions of this much time are kept. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** How long a refusal is reported. It spans the pauses of the {@link RateController}. */
    private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final LongSupplier nanoClock;
    private final BooleanSupplier isWarmingUp;
    private final RateController controller = new RateController();
    private final LongAdder admittedCount = new LongAdder();
    private final LongAdder refusedCount = new LongAdder();
    private final LongAdder completedCount = new LongAdder();
    private final LongAdder totalDelayNanos = new LongAdder();
    private final LongAccumulator maxDelayNanos = new LongAccumulator(Math::max, 0);
    private final AtomicLong sampleStartNanos;

    /** The time up to which the admissions are used. */
    private final AtomicLong admittedUntilNanos;

    /** The reciprocal of the limit, or 0 without one. */
    private volatile long nanosPerAdmission;

    private long sampledRefusalCount;
    private long lastRefusalNanos;
    private long meanDelayNanos;

    LoadShedder(LongSupplier nanoClock, BooleanSupplier isWarmingUp) {
        this.nanoClock = nanoClock;
        this.isWarmingUp = isWarmingUp;
        long nowNanos = nanoClock.getAsLong();
        sampleStartNanos = new AtomicLong(nowNanos);
        admittedUntilNanos = new AtomicLong(nowNanos);
        lastRefusalNanos = nowNanos - REPORT_NANOS;
    }

    /** Returns whether a new transaction may start. */
    public boolean tryAdmit() {
        boolean isAdmitted = nanosPerAdmission == 0 || tryUseAdmission();
        (isAdmitted ? admittedCount : refusedCount).increment();
        return isAdmitted;
    }

    private boolean tryUseAdmission() {
        long nowNanos = nanoClock.getAsLong();
        evaluateSampleIfDue(nowNanos);
        long costNanos = nanosPerAdmission;
        while (costNanos > 0) {
            long untilNanos = admittedUntilNanos.get();
            long unusedNanos = Math.min(nowNanos - untilNanos, BURST_NANOS);
            if (unusedNanos < 0) {
                return false;
            }
            if (admittedUntilNanos.compareAndSet(untilNanos, nowNanos - unusedNanos + costNanos)) {
                break;
            }
        }
        return true;
    }

    /** Records the time from the arrival of a short or refused statement to its reply. */
    public void recordDelay(long delayNanos) {
        completedCount.increment();
        totalDelayNanos.add(delayNanos);
        maxDelayNanos.accumulate(delayNanos);
        evaluateSampleIfDue(nanoClock.getAsLong());
    }

    private void evaluateSampleIfDue(long nowNanos) {
        long startNanos = sampleStartNanos.get();
        if (nowNanos - startNanos >= SAMPLE_NANOS && sampleStartNanos.compareAndSet(startNanos, nowNanos)) {
            evaluateSample(nowNanos - startNanos, nowNanos);
        }
    }

    private synchronized void evaluateSample(long durationNanos, long nowNanos) {
        long newRefusalCount = refusedCount.sum() - sampledRefusalCount;
        sampledRefusalCount += newRefusalCount;
        if (newRefusalCount > 0 && durationNanos < REPORT_NANOS) {
            lastRefusalNanos = nowNanos;
        }
        LoadSample sample = new LoadSample(
                durationNanos,
                admittedCount.sumThenReset(),
                newRefusalCount,
                completedCount.sumThenReset(),
                totalDelayNanos.sumThenReset(),
                maxDelayNanos.getThenReset());
        meanDelayNanos = sample.getMeanDelayNanos();
        nanosPerAdmission = (long) (1e9 / controller.updateLimit(sample, isWarmingUp.getAsBoolean()));
    }

    public long getRefusedCount() {
        return refusedCount.sum();
    }

    /** Returns whether statements were refused within the last few seconds. */
    public synchronized boolean isRefusing() {
        return nanoClock.getAsLong() - lastRefusalNanos < REPORT_NANOS;
    }

    /** Returns whether many statements are queued, for however short a time. */
    public synchronized boolean hasBacklog() {
        return hasRecentSample() && controller.hasBacklog();
    }

    /** Returns the mean of the last sample, or 0 on an idle node. */
    public synchronized long getMeanDelayNanos() {
        return hasRecentSample() ? meanDelayNanos : 0;
    }

    private boolean hasRecentSample() {
        return nanoClock.getAsLong() - sampleStartNanos.get() < REPORT_NANOS;
    }
}
