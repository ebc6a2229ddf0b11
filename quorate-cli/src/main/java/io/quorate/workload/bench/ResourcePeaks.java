package io.quorate.workload.bench;

import io.quorate.workload.Check;
import io.quorate.workload.group.NodeUsage;
import java.util.ArrayList;
import java.util.List;

/** The long copy's limits on the files and the memory of the nodes. Thread-safe. */
final class ResourcePeaks {
    private static final double MAX_FILES_OVER_TABLE = 2.3;
    /** The tolerance of the memory budget. */
    private static final double MAX_MEMORY_GROWTH_RATIO = 1.15;
    /** Selects the largest of five nodes at its usual size, whichever node has that role. */
    private static final double MEMORY_QUANTILE = 0.95;

    private final List<Long> residentBytes = new ArrayList<>();
    private double peakFilesOverTable;
    private String peakDescription = "";

    /** Call at a constant rate for each running node. {@code tableBytes} is 0 if it is unknown. */
    synchronized void recordUsage(String nodeId, double seconds, NodeUsage usage, long tableBytes) {
        residentBytes.add(usage.residentBytes());
        if (tableBytes > 0 && (double) usage.fileBytes() / tableBytes > peakFilesOverTable) {
            peakFilesOverTable = (double) usage.fileBytes() / tableBytes;
            peakDescription = "%s at %.0f s: files=%d MiB, table=%d MiB"
                    .formatted(nodeId, seconds, usage.fileBytes() >> 20, tableBytes >> 20);
        }
    }

    synchronized List<Check> listChecks() {
        int count = residentBytes.size();
        long firstBytes = computeQuantile(residentBytes.subList(0, count / 3));
        long lastBytes = computeQuantile(residentBytes.subList(count - count / 3, count));
        return List.of(
                Check.requireAtMost("peak_files_over_table_size", peakFilesOverTable, MAX_FILES_OVER_TABLE)
                        .withExample(peakDescription),
                Check.requireAtMost(
                                "resident_memory_growth_ratio",
                                (double) lastBytes / Math.max(1, firstBytes),
                                MAX_MEMORY_GROWTH_RATIO)
                        .withExample("p95 of all nodes: first third=%d MiB, last third=%d MiB"
                                .formatted(firstBytes >> 20, lastBytes >> 20)));
    }

    private static long computeQuantile(List<Long> values) {
        return values.stream()
                .sorted()
                .skip((long) (MEMORY_QUANTILE * values.size()))
                .findFirst()
                .orElse(0L);
    }
}
