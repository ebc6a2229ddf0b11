package io.quorate.migration.shadow;

import io.quorate.schema.RowExpressions;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits the processor time that a build's generated columns and CHECK constraints take from apply for one log entry.
 * Their own limit holds for each row, and an entry can have hundreds of thousands. Apply thread only.
 */
final class EvaluationBudget {
    private static final long BASE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long NANOS_PER_IMAGE = 10_000;
    private static final long NANOS_PER_BYTE = 50;

    /** Null if the build evaluates no expression. */
    private final @Nullable ThreadMXBean clock;

    private long entryIndex = -1;
    private long limitNanos;
    private long usedNanos;
    private long startNanos;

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
        startNanos = clock.getCurrentThreadCpuTime();
    }

    /** Throws {@link IllegalStateException} if the entry has exceeded its limit. */
    void finishImage() {
        if (clock == null) {
            return;
        }
        usedNanos += clock.getCurrentThreadCpuTime() - startNanos;
        if (usedNanos > limitNanos) {
            throw new IllegalStateException(
                    "the new generated columns and CHECK constraints need too much processor time for one transaction: log_index=%d, limit=%d ms; use simpler expressions or smaller transactions"
                            .formatted(entryIndex, Duration.ofNanos(limitNanos).toMillis()));
        }
    }
}
