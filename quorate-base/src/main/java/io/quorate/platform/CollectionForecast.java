package io.quorate.platform;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Predicts from periodic samples whether a garbage collection may start before the next sample. A collection waits for
 * every thread that runs Java code, so none may then be in the idle class (journal/idle-builds.md). Not thread-safe.
 */
final class CollectionForecast {
    /** Covers a late sample, and an allocation rate that doubles. */
    private static final double MARGIN_INTERVAL_COUNT = 2.5;

    /** Covers the granularity of the pool's usage, and a burst after a period without allocations. */
    private static final int MIN_MARGIN_DIVISOR = 32;

    private static final double GROWTH_DECAY = 0.9;

    /** A collection that was not predicted invalidates the forecast for this many samples. */
    static final int UNRELIABLE_SAMPLE_COUNT = 20;

    private long lastUsedBytes;
    private long lastCollectionCount = -1;
    private double growthBytes;
    private int remainingUnreliableCount;
    private boolean wasEdenAlmostFull;

    /** Samples this JVM. Returns true if its collector has no eden space. */
    boolean pollImminence() {
        MemoryPoolMXBean pool = Beans.EDEN;
        if (pool == null) {
            return true;
        }
        long collectionCount = 0;
        for (GarbageCollectorMXBean collector : Beans.COLLECTORS) {
            collectionCount += collector.getCollectionCount();
        }
        MemoryUsage usage = pool.getUsage();
        return recordSample(usage.getUsed(), usage.getCommitted(), collectionCount);
    }

    /** Takes the usage of the eden space and the number of collections so far, and returns whether one is imminent. */
    boolean recordSample(long usedBytes, long capacityBytes, long collectionCount) {
        long newCollectionCount = lastCollectionCount < 0 ? 0 : collectionCount - lastCollectionCount;
        if (newCollectionCount > (wasEdenAlmostFull ? 1 : 0)) {
            remainingUnreliableCount = UNRELIABLE_SAMPLE_COUNT;
        } else if (remainingUnreliableCount > 0) {
            remainingUnreliableCount--;
        }
        if (lastCollectionCount >= 0) {
            long allocatedBytes = newCollectionCount == 0 ? usedBytes - lastUsedBytes : usedBytes;
            growthBytes = Math.max(GROWTH_DECAY * growthBytes, (double) allocatedBytes);
        }
        lastUsedBytes = usedBytes;
        lastCollectionCount = collectionCount;
        wasEdenAlmostFull = capacityBytes - usedBytes
                <= MARGIN_INTERVAL_COUNT * growthBytes + (double) capacityBytes / MIN_MARGIN_DIVISOR;
        return wasEdenAlmostFull || remainingUnreliableCount > 0;
    }

    /** Loads the management classes only in a process that polls. */
    private static final class Beans {
        static final List<GarbageCollectorMXBean> COLLECTORS = ManagementFactory.getGarbageCollectorMXBeans();
        static final @Nullable MemoryPoolMXBean EDEN = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().endsWith("Eden Space"))
                .findFirst()
                .orElse(null);
    }
}
