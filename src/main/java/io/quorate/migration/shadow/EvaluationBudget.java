package io.quorate.migration.shadow;

import io.quorate.schema.RowExpressions;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits the processor time that a build's generated columns and CHECK constraints take from apply, for one log entry
 * and for a series of them. Their own limit holds for each row, and an entry can have hundreds of thousands. Apply thread only.
 */
final class EvaluationBudget {
    private static final long BASE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long NANOS_PER_IMAGE = 10_000;
    private static final long NANOS_PER_BYTE = 50;

    /** A bulk load or a log replay keeps apply busy with any expression, so only this excess counts in a series. */
    private static final long SUSTAINED_NANOS_PER_IMAGE = 250_000;

    /** Null if the build evaluates no expression. */
    private final @Nullable ThreadMXBean clock;

    private long entryIndex = -1;
    private long limitNanos;
    private long usedNanos;
    private long startNanos;

    /** The excess processor time, less the elapsed time between evaluations. It grows only while they occupy most of apply. */
    private long debtNanos;

    private long lastFinishNanos = System.nanoTime();

    EvaluationBudget(ShadowPlan plan) {
        clock = RowExpressions.ofChange(plan.source(), plan.target()).isEmpty()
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
        }
        limitNanos += NANOS_PER_IMAGE + NANOS_PER_BYTE * imageBytes;
        debtNanos = Math.max(0, debtNanos - (System.nanoTime() - lastFinishNanos))
                - SUSTAINED_NANOS_PER_IMAGE
                - NANOS_PER_BYTE * imageBytes;
        startNanos = clock.getCurrentThreadCpuTime();
    }

    /** Throws {@link IllegalStateException} if the entry or the series has exceeded its limit. */
    void finishImage() {
        if (clock == null) {
            return;
        }
        long imageNanos = clock.getCurrentThreadCpuTime() - startNanos;
        usedNanos += imageNanos;
        debtNanos += imageNanos;
        lastFinishNanos = System.nanoTime();
        if (usedNanos > limitNanos) {
            throw new IllegalStateException(
                    "the new generated columns and CHECK constraints need too much processor time for one transaction: log_index=%d, limit=%d ms; use simpler expressions or smaller transactions"
                            .formatted(entryIndex, Duration.ofNanos(limitNanos).toMillis()));
        }
        if (debtNanos > BASE_NANOS) {
            throw new IllegalStateException(
                    "the new generated columns and CHECK constraints need too much processor time for the table's write rate: log_index=%d; use simpler expressions or write fewer rows per second"
                            .formatted(entryIndex));
        }
    }
}
