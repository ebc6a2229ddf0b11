package io.quorate.platform;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Measures what this process has consumed between two calls. Not thread-safe. */
public final class ProcessLoadSampler {
    private static final int PAGE_BYTES = 4096;

    /**
     * The rates of one interval. Those of the disk are 0 on a system that does not count them.
     *
     * @param availableProcessors {@code usedProcessors} and the idle ones within the affinity and the quota
     */
    public record Load(
            double usedProcessors, double availableProcessors, double readsPerSecond, double bytesPerSecond) {}

    private record Counters(
            long nanos, long processorNanos, SpareTime spareTime, long readCount, long readBytes, long writtenBytes) {}

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private Counters previous = readCounters();

    public Load sampleLoad() {
        Counters start = previous;
        Counters end = readCounters();
        previous = end;
        double nanos = (double) Math.max(1, end.nanos - start.nanos);
        double seconds = nanos / (double) TimeUnit.SECONDS.toNanos(1);
        double used = (double) Math.max(0, end.processorNanos - start.processorNanos) / nanos;
        double capacity = Math.min(Runtime.getRuntime().availableProcessors(), HostLoadSampler.readProcessorQuota());
        double idle = end.spareTime.processorCount() == 0
                ? capacity
                : end.spareTime.countIdleProcessorsSince(start.spareTime);
        long readBytes = end.readBytes - start.readBytes;
        // Both are upper bounds: the calls include cached reads, and a request can cover many pages.
        long readCount = Math.min(end.readCount - start.readCount, readBytes / PAGE_BYTES);
        return new Load(
                used,
                Math.min(capacity, used + idle),
                (double) Math.max(0, readCount) / seconds,
                (double) Math.max(0, readBytes + end.writtenBytes - start.writtenBytes) / seconds);
    }

    private Counters readCounters() {
        List<String> lines =
                HostLoadSampler.readOptionalFile("/proc/self/io").lines().toList();
        return new Counters(
                System.nanoTime(),
                system.getProcessCpuTime(),
                readSpareTime(),
                parseCounter(lines, "syscr: ") + BlockReadStatistics.getReadCount(),
                parseCounter(lines, "read_bytes: "),
                parseCounter(lines, "write_bytes: "));
    }

    private static SpareTime readSpareTime() {
        try {
            return SpareTime.readStatistics(SpareTime.readAffinity());
        } catch (IOException _) {
            return SpareTime.UNKNOWN;
        }
    }

    private static long parseCounter(List<String> lines, String prefix) {
        for (String line : lines) {
            if (line.startsWith(prefix)) {
                return Long.parseLong(line.substring(prefix.length()));
            }
        }
        return 0;
    }
}
