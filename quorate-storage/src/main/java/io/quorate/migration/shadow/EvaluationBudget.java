package io.quorate.migration.shadow;

import io.quorate.schema.RowExpressions;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits the processor time that a build's generated columns and CHECK constraints take from apply. Their own limit
 * holds for each row, and an entry can have hundreds of thousands. The rest of an entry that exceeds the budget is deferred; a
 * series of costly entries slows the table's writers. Methods are for the apply thread unless they say otherwise.
 */
final class EvaluationBudget {
    private static final long BASE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long NANOS_PER_IMAGE = 10_000;
    private static final long NANOS_PER_BYTE = 50;

    /** A bulk load keeps apply busy with any expression, so only images that take longer than this slow the writers. */
    private static final long COSTLY_IMAGE_NANOS = 250_000;

    private final WritePacer pacer = new WritePacer(System.nanoTime());
    private final Runnable progressListener;

    /** Null if the build evaluates no expression. */
    private final @Nullable ThreadMXBean clock;

    private long entryIndex = -1;
    private long limitNanos;
    private long usedNanos;
    private long startNanos;

    /** Calls {@code progressListener} after each costly image. */
    EvaluationBudget(ShadowPlan plan, Runnable progressListener) {
        this.progressListener = progressListener;
        clock = RowExpressions.ofChange(plan.source(), plan.target(), plan.conversionVersion())
                        .isEmpty()
                ? null
                : ManagementFactory.getThreadMXBean();
    }

    void startImage(long index, int imageBytes) {
        if (clock == null) {
            return;
        }
        if (index != entryIndex) {
            entryIndex = index;
            limitNanos = BASE_NANOS;
            usedNanos = 0;
            pacer.startEntry();
        }
        limitNanos += NANOS_PER_IMAGE + NANOS_PER_BYTE * imageBytes;
        startNanos = clock.getCurrentThreadCpuTime();
    }

    void finishImage() {
        if (clock == null) {
            return;
        }
        long imageNanos = clock.getCurrentThreadCpuTime() - startNanos;
        usedNanos += imageNanos;
        if (imageNanos > COSTLY_IMAGE_NANOS) {
            pacer.addCost(imageNanos);
            progressListener.run();
        }
    }

    /** Returns whether the build evaluates an expression. Thread-safe. */
    boolean isEnabled() {
        return clock != null;
    }

    boolean isExhausted(long index) {
        return index == entryIndex && usedNanos > limitNanos;
    }

    /** See {@link WritePacer#reserveReplyDelay}. Thread-safe. */
    long reserveReplyDelay() {
        return clock == null ? 0 : pacer.reserveReplyDelay(System.nanoTime());
    }
}
