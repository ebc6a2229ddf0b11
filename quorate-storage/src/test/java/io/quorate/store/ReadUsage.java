package io.quorate.store;

import com.sun.management.OperatingSystemMXBean;
import io.quorate.platform.BlockReadStatistics;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The kernel's counters for this process, or their differences.
 *
 * @param machineCpuNanos includes interrupts and other processes
 * @param readCallCount the read system calls, of which the page cache serves a few
 */
record ReadUsage(
        long elapsedNanos,
        long cpuNanos,
        long machineCpuNanos,
        long readCallCount,
        long asynchronousReadCount,
        long diskBytes) {
    private static final long NANOS_PER_TICK = 10_000_000;

    /** The idle, iowait and steal fields of /proc/stat. The others are sampled, and miss short bursts. */
    private static final List<Integer> IDLE_FIELD_INDEXES = List.of(4, 5, 8);

    static ReadUsage readCounters() throws IOException {
        Map<String, Long> counters = Files.readAllLines(Path.of("/proc/self/io")).stream()
                .map(line -> line.split(": ", 2))
                .collect(Collectors.toMap(parts -> parts[0], parts -> Long.parseLong(parts[1])));
        List<String> cpuLines = Files.readAllLines(Path.of("/proc/stat")).stream()
                .filter(line -> line.startsWith("cpu"))
                .toList();
        long nowNanos = System.nanoTime();
        String[] totals = cpuLines.getFirst().split(" +", -1);
        long idleTicks = IDLE_FIELD_INDEXES.stream()
                .mapToLong(index -> Long.parseLong(totals[index]))
                .sum();
        return new ReadUsage(
                nowNanos,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
                nowNanos * (cpuLines.size() - 1) - idleTicks * NANOS_PER_TICK,
                counters.get("syscr"),
                BlockReadStatistics.getReadCount(),
                counters.get("read_bytes"));
    }

    /** The read system calls of the asynchronous path are those of its eventfd. */
    long countBlockReads() {
        return asynchronousReadCount > 0 ? asynchronousReadCount : readCallCount;
    }

    ReadUsage subtract(ReadUsage earlier) {
        return new ReadUsage(
                elapsedNanos - earlier.elapsedNanos,
                cpuNanos - earlier.cpuNanos,
                machineCpuNanos - earlier.machineCpuNanos,
                readCallCount - earlier.readCallCount,
                asynchronousReadCount - earlier.asynchronousReadCount,
                diskBytes - earlier.diskBytes);
    }
}
