package io.quorate.platform;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reports what may have paused this process. Its first use loads many classes, so keep it off critical threads. */
public final class PauseDiagnosis {
    private static final long RECENT_MILLIS = 10_000;

    private PauseDiagnosis() {}

    /** Returns the longest of each collector's last pause within 10 s, and the host's pressure in that time. */
    public static String describeRecentPauses() {
        long uptimeMillis = ManagementFactory.getRuntimeMXBean().getUptime();
        long collectionMillis = ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .map(GarbageCollectorMXBean::getLastGcInfo)
                .filter(collection -> collection != null && uptimeMillis - collection.getEndTime() < RECENT_MILLIS)
                .mapToLong(GcInfo::getDuration)
                .max()
                .orElse(0);
        return Stream.of("cpu", "io", "memory")
                .map(resource -> "%s_pressure=%d%%"
                        .formatted(resource, Math.round(100 * HostLoadSampler.readPressure(resource))))
                .collect(Collectors.joining(" ", "last_gc_ms=" + collectionMillis + " ", ""));
    }
}
