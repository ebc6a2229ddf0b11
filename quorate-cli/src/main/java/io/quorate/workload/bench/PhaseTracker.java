package io.quorate.workload.bench;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.workload.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Derives from the primary's reports when each node finished each phase of one migration. Thread-safe. */
public final class PhaseTracker {
    /** In their order. Any other phase, such as {@code unreachable}, says nothing about the node's build. */
    private static final List<String> PHASES = List.of("backfill", "merge", "verify", "ready", "completed");

    /**
     * One node's way through the migration. Times count from the submission, and are null for a phase that the node did
     * not finish. If it repeated a phase, the last time counts.
     *
     * @param readySeconds the end of its verification
     * @param newLayoutSeconds when it first answered with the new layout and indexes
     * @param lastProgress from 0 to 1, in its last report
     */
    public record NodePhases(
            String node,
            boolean initialPrimary,
            @Nullable Double backfillSeconds,
            @Nullable Double mergeSeconds,
            @Nullable Double readySeconds,
            @Nullable Double newLayoutSeconds,
            @Nullable String lastPhase,
            @Nullable Double lastProgress,
            @Nullable String lastWaitReason) {
        static final String HEADER = "  %-18s %9s %9s %9s %11s  %s%n"
                .formatted("seconds until", "backfill", "merge", "ready", "new layout", "last report");

        String formatText() {
            return "  %-18s %9s %9s %9s %11s  %s%s%s%n"
                    .formatted(
                            node + (initialPrimary ? " (primary)" : ""),
                            formatSeconds(backfillSeconds),
                            formatSeconds(mergeSeconds),
                            formatSeconds(readySeconds),
                            formatSeconds(newLayoutSeconds),
                            Objects.requireNonNullElse(lastPhase, "none"),
                            lastProgress == null ? "" : " %.0f%%".formatted(100 * lastProgress),
                            lastWaitReason == null ? "" : ", " + lastWaitReason);
        }

        private static String formatSeconds(@Nullable Double seconds) {
            return seconds == null ? "-" : "%.1f".formatted(seconds);
        }
    }

    /** Element i of a list is the time at which the node finished phase i. */
    private final Map<String, List<Long>> endNanosByNode = new HashMap<>();

    private final Map<String, GroupMigration.NodeProgress> lastReports = new HashMap<>();
    private final Map<String, Double> lastProgress = new HashMap<>();

    synchronized void recordReports(List<GroupMigration.NodeProgress> reports, long nanos) {
        for (GroupMigration.NodeProgress report : reports) {
            lastReports.put(report.id(), report);
            if (report.progress() != null) {
                lastProgress.put(report.id(), report.progress());
            }
            int finishedCount = PHASES.indexOf(report.phase());
            if (finishedCount >= 0) {
                List<Long> endNanos = endNanosByNode.computeIfAbsent(report.id(), _ -> new ArrayList<>());
                while (endNanos.size() > finishedCount) {
                    endNanos.removeLast();
                }
                while (endNanos.size() < finishedCount) {
                    endNanos.add(nanos);
                }
            }
        }
    }

    /** {@code migratedNanos} is {@link Timing#NEVER} if the node has not served the new layout. */
    synchronized NodePhases summarizeNode(
            String nodeId, boolean isInitialPrimary, long submitNanos, long migratedNanos) {
        List<Long> endNanos = endNanosByNode.getOrDefault(nodeId, List.of());
        // A phase that ended between two reports ended no later than the switch to the new layout.
        IntFunction<@Nullable Double> findEndSeconds = phase -> toSeconds(
                Math.min(phase < endNanos.size() ? endNanos.get(phase) : Timing.NEVER, migratedNanos), submitNanos);
        GroupMigration.NodeProgress report = lastReports.get(nodeId);
        return new NodePhases(
                nodeId,
                isInitialPrimary,
                findEndSeconds.apply(0),
                findEndSeconds.apply(1),
                findEndSeconds.apply(2),
                toSeconds(migratedNanos, submitNanos),
                report == null ? null : report.phase(),
                lastProgress.get(nodeId),
                report == null ? null : report.waitReason());
    }

    private static @Nullable Double toSeconds(long nanos, long submitNanos) {
        return nanos == Timing.NEVER ? null : Timing.toSeconds(nanos - submitNanos);
    }
}
