package io.quorate.workload.bench;

import io.quorate.workload.Check;
import io.quorate.workload.group.MetricValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The condition that no compaction is still deferred when the load ends. */
final class CompactionCheck {
    static final String PENDING_BYTES_METRIC = "quorate_compaction_pending_bytes";
    static final String LEVEL_0_FILES_METRIC = "quorate_compaction_level0_files";

    /** A compaction is due at 4 files, and as many again may arrive while it runs. With more, the next is overdue. */
    private static final int MAX_LEVEL_0_FILE_COUNT = 8;

    private CompactionCheck() {}

    /**
     * Returns nothing for a release without the metrics.
     *
     * @param metricsByNode of the running nodes; one that did not answer fails the check
     */
    static Optional<Check> checkBacklog(Map<String, Optional<MetricValues>> metricsByNode) {
        List<String> violations = new ArrayList<>();
        double maxFileCount = 0;
        for (Map.Entry<String, Optional<MetricValues>> entry : metricsByNode.entrySet()) {
            MetricValues metrics = entry.getValue().orElse(null);
            if (metrics == null) {
                violations.add(entry.getKey() + " did not answer");
                continue;
            }
            double fileCount = metrics.sumSeries(LEVEL_0_FILES_METRIC);
            if (Double.isNaN(fileCount)) {
                return Optional.empty();
            }
            maxFileCount = Math.max(maxFileCount, fileCount);
            if (fileCount > MAX_LEVEL_0_FILE_COUNT) {
                violations.add("%s: level0_files=%.0f, pending_bytes=%.0f"
                        .formatted(entry.getKey(), fileCount, metrics.sumSeries(PENDING_BYTES_METRIC)));
            }
        }
        return Optional.of(new Check(
                "uncompacted_files_at_end",
                violations.isEmpty(),
                maxFileCount,
                "at most " + MAX_LEVEL_0_FILE_COUNT,
                violations));
    }
}
