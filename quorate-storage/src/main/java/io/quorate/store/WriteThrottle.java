package io.quorate.store;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Delays apply in proportion to the bytes that it writes to one column family whose compactions are behind. Writes to
 * others cost nothing, and the rate has a floor, so no compaction debt stops apply. Apply thread only.
 */
final class WriteThrottle {
    /** Bounds the delay of one batch, far below the time after which a primary steps down. */
    static final Duration MAX_DELAY = Duration.ofMillis(250);

    private static final int CHECK_INTERVAL_BYTES = 64 << 10;
    private static final int MIN_LEVEL_0_FILE_COUNT = 40;
    private static final int FILES_PER_RATE_HALVING = 8;
    private static final int MAX_RATE_HALVING_COUNT = 5;
    private static final long MAX_BYTES_PER_SECOND = 32 << 20;

    private final IntSupplier level0FileCounter;
    private long uncheckedBytes;

    WriteThrottle(IntSupplier level0FileCounter) {
        this.level0FileCounter = level0FileCounter;
    }

    /** Returns the nanoseconds of delay that this write adds. */
    long recordWrite(int byteCount) {
        uncheckedBytes += byteCount;
        if (uncheckedBytes < CHECK_INTERVAL_BYTES) {
            return 0;
        }
        int excessFileCount = level0FileCounter.getAsInt() - MIN_LEVEL_0_FILE_COUNT;
        long minDelayNanos = TimeUnit.SECONDS.toNanos(uncheckedBytes) / MAX_BYTES_PER_SECOND;
        uncheckedBytes = 0;
        return excessFileCount < 0
                ? 0
                : minDelayNanos << Math.min(excessFileCount / FILES_PER_RATE_HALVING, MAX_RATE_HALVING_COUNT);
    }
}
