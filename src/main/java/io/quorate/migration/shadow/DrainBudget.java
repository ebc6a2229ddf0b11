package io.quorate.migration.shadow;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sizes the steps that record {@link DeferredChange}s. Deferring a change is cheaper than recording it, so steps of a
 * fixed length would let writers grow the queue without a limit. Methods are for the apply thread unless they say otherwise.
 */
final class DrainBudget {
    private static final long MIN_STEP_NANOS = Duration.ofMillis(10).toNanos();
    private static final long MAX_STEP_PROCESSOR_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MAX_STEP_BYTES = 16 << 20;
    private static final int RECORDED_TO_ADDED_RATIO = 2;

    /** The entry that started the queue. Its changes extend no step. */
    private long firstEntryIndex = -1;

    private final AtomicLong requiredChangeCount = new AtomicLong();
    private volatile long nanosPerChange;
    private long stepChangeCount;
    private long stepStartNanos;
    private long stepStartProcessorNanos;

    void countAddedChange(long logIndex, boolean wasQueueEmpty) {
        if (wasQueueEmpty) {
            firstEntryIndex = logIndex;
            requiredChangeCount.set(0);
        } else if (logIndex != firstEntryIndex) {
            requiredChangeCount.addAndGet(RECORDED_TO_ADDED_RATIO);
        }
    }

    void countRecordedChange() {
        stepChangeCount++;
        requiredChangeCount.updateAndGet(count -> Math.max(0, count - 1));
    }

    /** Returns the nanoseconds that the required changes need beyond one step. Thread-safe. */
    long computeReplyDelay(long queueLength) {
        long changeCount = Math.min(requiredChangeCount.get(), RECORDED_TO_ADDED_RATIO * queueLength);
        return Math.clamp(changeCount * nanosPerChange - MAX_STEP_PROCESSOR_NANOS, 0, WritePacer.MAX_DELAY_NANOS);
    }

    void startStep() {
        stepChangeCount = 0;
        stepStartNanos = System.nanoTime();
        stepStartProcessorNanos = readProcessorNanos();
    }

    /** The step must have recorded a change. */
    void finishStep() {
        nanosPerChange = (System.nanoTime() - stepStartNanos) / stepChangeCount;
    }

    boolean canContinueStep(long batchBytes) {
        return System.nanoTime() - stepStartNanos < MIN_STEP_NANOS
                || (requiredChangeCount.get() > 0
                        && batchBytes < MAX_STEP_BYTES
                        && readProcessorNanos() - stepStartProcessorNanos < MAX_STEP_PROCESSOR_NANOS);
    }

    private static long readProcessorNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
