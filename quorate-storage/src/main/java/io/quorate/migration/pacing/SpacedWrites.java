package io.quorate.migration.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.quorate.platform.IoBudget;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds even intervals between writes to another budget. Tasks run and sleep for tens of milliseconds, and a log fsync
 * waits for all that they have written just before it (journal/build-pacing.md). Thread-safe.
 */
final class SpacedWrites implements IoBudget {
    /** Makes up for sleeps that end late. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(3);

    private final IoBudget budget;
    private final DoubleSupplier bytesPerSecond;
    private final LongSupplier nanoClock;
    private long nextWriteNanos;

    /** {@code bytesPerSecond} may return infinity. */
    SpacedWrites(IoBudget budget, DoubleSupplier bytesPerSecond, LongSupplier nanoClock) {
        this.budget = budget;
        this.bytesPerSecond = bytesPerSecond;
        this.nanoClock = nanoClock;
        nextWriteNanos = nanoClock.getAsLong();
    }

    @Override
    public long reserveBytes(Kind kind, long byteCount) {
        long delayNanos = budget.reserveBytes(kind, byteCount);
        return kind == Kind.WRITE
                ? Math.max(
                        delayNanos, reserveTime((long) (byteCount / bytesPerSecond.getAsDouble() * SECONDS.toNanos(1))))
                : delayNanos;
    }

    private synchronized long reserveTime(long nanos) {
        long nowNanos = nanoClock.getAsLong();
        long delayNanos = Math.max(nextWriteNanos - nowNanos, -BURST_NANOS);
        nextWriteNanos = nowNanos + delayNanos + nanos;
        return delayNanos;
    }

    @Override
    public int getRequestBytes() {
        return budget.getRequestBytes();
    }

    @Override
    public @Nullable String getThrottleReason() {
        return budget.getThrottleReason();
    }
}
