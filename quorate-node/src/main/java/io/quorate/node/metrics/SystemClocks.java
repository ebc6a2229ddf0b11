package io.quorate.node.metrics;

import io.quorate.base.WriteTrace;
import io.quorate.platform.ThreadUsage;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The counters of this process and of the calling thread. Thread-safe. */
public final class SystemClocks implements WriteTrace.Clocks {
    /** A collector whose name ends in "Cycles" counts concurrent work. */
    private final List<GarbageCollectorMXBean> pausingCollectors =
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .filter(collector -> !collector.getName().endsWith("Cycles"))
                    .toList();

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    /** The resolution is one millisecond. */
    @Override
    public long getCollectionNanos() {
        long millis = 0;
        for (GarbageCollectorMXBean collector : pausingCollectors) {
            millis += collector.getCollectionTime();
        }
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }

    @Override
    public long getProcessorNanos() {
        return ThreadUsage.readProcessorNanos();
    }

    @Override
    public long getReadBlockCount() {
        return ThreadUsage.readInputBlockCount();
    }
}
