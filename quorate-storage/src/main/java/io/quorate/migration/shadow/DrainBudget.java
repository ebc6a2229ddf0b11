package io.quorate.migration.shadow;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Sizes the steps that record {@link DeferredChange}s, and decides which replies wait for them. Deferring a change is
 * cheaper than recording it, so writers could otherwise grow the queue without a limit.
 *
 * <p>An entry is large if it has as many changes as the one that started the queue had at that moment. Its reply waits
 * until the queue is empty and for a pause, in which the build advances and can cut over. Other entries extend the steps, and
 * replies wait while one step does not suffice for those. Methods are for the apply thread unless they say otherwise.
 */
final class DrainBudget {
    private static final long MIN_STEP_NANOS = Duration.ofMillis(10).toNanos();
    private static final long MAX_STEP_PROCESSOR_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MAX_STEP_BYTES = 16 << 20;
    private static final int RECORDED_TO_ADDED_RATIO = 2;

    /** A pause lasts this much longer than the queue did, so that a replica of half the speed becomes ready too. */
    private static final long MIN_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

    private final LongSupplier processorClock;
    private long entryIndex = -1;
    private long entryChangeCount;
    private volatile long largeEntryChangeCount = Long.MAX_VALUE;
    private volatile CompletableFuture<Boolean> pauseEnd = CompletableFuture.completedFuture(true);
    private volatile CompletableFuture<Boolean> overloadEnd = CompletableFuture.completedFuture(true);
    private long queueStartNanos;
    private long requiredChangeCount;
    private long nanosPerChange;
    private long stepChangeCount;
    private long stepStartNanos;
    private long stepStartProcessorNanos;

    DrainBudget() {
        this(() -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    }

    /** {@code processorClock} returns the processor time of the apply thread in nanoseconds. */
    DrainBudget(LongSupplier processorClock) {
        this.processorClock = processorClock;
    }

    /** Call it before a change is recorded or deferred. */
    void countCapturedChange(long logIndex) {
        entryChangeCount = logIndex == entryIndex ? entryChangeCount + 1 : 1;
        entryIndex = logIndex;
    }

    void countAddedChange(boolean wasQueueEmpty) {
        if (wasQueueEmpty) {
            queueStartNanos = System.nanoTime();
            pauseEnd = new CompletableFuture<>();
            largeEntryChangeCount = entryChangeCount;
        } else if (entryChangeCount < largeEntryChangeCount) {
            addRequiredChanges(RECORDED_TO_ADDED_RATIO);
        } else if (entryChangeCount == largeEntryChangeCount) {
            // The pause limits the writer of a large entry, so its earlier changes must not delay the other writers.
            addRequiredChanges(-RECORDED_TO_ADDED_RATIO * (entryChangeCount - 1));
        }
    }

    void countRecordedChange() {
        stepChangeCount++;
        addRequiredChanges(-1);
    }

    private void addRequiredChanges(long changeCount) {
        requiredChangeCount = Math.max(0, requiredChangeCount + changeCount);
        if (requiredChangeCount * nanosPerChange <= MAX_STEP_PROCESSOR_NANOS) {
            overloadEnd.complete(true);
        } else if (overloadEnd.isDone()) {
            overloadEnd = new CompletableFuture<>();
        }
    }

    /** Records that the queue is empty. */
    void startPause() {
        addRequiredChanges(-requiredChangeCount);
        var _ = pauseEnd.completeOnTimeout(
                true, MIN_PAUSE_NANOS + System.nanoTime() - queueStartNanos, TimeUnit.NANOSECONDS);
    }

    /** Records that the build has ended or failed. */
    void releaseReplies() {
        overloadEnd.complete(true);
        pauseEnd.complete(true);
    }

    /** Returns a future that completes when an applied commit of {@code changeCount} changes may be answered. Thread-safe. */
    CompletableFuture<?> awaitRelease(int changeCount) {
        return changeCount >= largeEntryChangeCount ? pauseEnd : overloadEnd;
    }

    void startStep() {
        stepChangeCount = 0;
        stepStartNanos = System.nanoTime();
        stepStartProcessorNanos = processorClock.getAsLong();
    }

    /** The step must have recorded a change. */
    void finishStep() {
        nanosPerChange = (processorClock.getAsLong() - stepStartProcessorNanos) / stepChangeCount;
    }

    boolean canContinueStep(long batchBytes) {
        return System.nanoTime() - stepStartNanos < MIN_STEP_NANOS
                || (requiredChangeCount > 0
                        && batchBytes < MAX_STEP_BYTES
                        && processorClock.getAsLong() - stepStartProcessorNanos < MAX_STEP_PROCESSOR_NANOS);
    }
}
