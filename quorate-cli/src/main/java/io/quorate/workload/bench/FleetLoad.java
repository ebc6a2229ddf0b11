package io.quorate.workload.bench;

import io.quorate.base.Parallel;
import io.quorate.workload.Check;
import io.quorate.workload.Report;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.load.LatencySummary;
import io.quorate.workload.load.LoadSettings;
import io.quorate.workload.load.TableWorkload;
import io.quorate.workload.load.Traffic;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * A skewed load on many groups at once, with the checks of each. It injects no fault and starts no migration; it
 * expects the change of its settings to be rolled out meanwhile, or not at all.
 */
public final class FleetLoad {

    private static final Duration MIN_LISTED_GAP = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(3);

    /** A time in which a group acknowledged no write. */
    public record WriteGap(long startEpochMillis, double lengthMs) {}

    /** One group and the load offered to it. */
    public record GroupLoad(GroupEndpoints endpoints, LoadSettings load) {}

    public record GroupResult(
            String group,
            boolean valid,
            boolean migrated,
            int writesPerSecond,
            int readsPerSecond,
            double longestWriteGapMs,
            List<WriteGap> writeGaps,
            LatencySummary writes,
            LatencySummary reads,
            List<Check> checks,
            Correctness correctness) {
        String formatText() {
            return "%s %s migrated=%s writes=%d/s reads=%d/s write_p50=%.1fms write_p99=%.1fms writes_completed=%.2f%% reads_completed=%.2f%% longest_write_gap=%.0fms%n%s"
                    .formatted(
                            group,
                            valid ? "PASS" : "FAIL",
                            migrated,
                            writesPerSecond,
                            readsPerSecond,
                            writes.p50Ms(),
                            writes.p99Ms(),
                            writes.getCompletedPercent(),
                            reads.getCompletedPercent(),
                            longestWriteGapMs,
                            valid ? "" : Check.formatTable(checks));
        }
    }

    public record Result(
            boolean valid, double seconds, long migratedGroups, double longestWriteGapMs, List<GroupResult> groups)
            implements Report {
        @Override
        public String formatText() {
            return groups.stream().map(GroupResult::formatText).collect(Collectors.joining())
                    + "%d groups for %.0f s, %d migrated, longest write gap %.0f ms, %s%n"
                            .formatted(
                                    groups.size(),
                                    seconds,
                                    migratedGroups,
                                    longestWriteGapMs,
                                    valid ? "valid" : "NOT VALID");
        }
    }

    private record LoadedGroup(GroupLoad offered, TableWorkload workload) {}

    private record ActiveGroup(GroupLoad offered, TableWorkload workload, Traffic traffic) {}

    private FleetLoad() {}

    /**
     * Loads every table, offers the load until {@code isFinished}, and verifies each group once its nodes are all up.
     */
    public static Result runLoad(List<GroupLoad> groups, BenchSettings settings, BooleanSupplier isFinished) {
        int concurrency = Runtime.getRuntime().availableProcessors();
        Queue<LoadedGroup> loadedGroups = new ConcurrentLinkedQueue<>();
        try {
            Parallel.runAll(
                    groups,
                    concurrency,
                    group -> loadedGroups.add(new LoadedGroup(
                            group, settings.withLoad(group.load()).loadTable(group.endpoints()))));
            List<ActiveGroup> activeGroups = Parallel.mapAll(
                    loadedGroups,
                    group -> new ActiveGroup(
                            group.offered(),
                            group.workload(),
                            group.workload().startTraffic(group.offered().load())));
            TimeRange range;
            try {
                Timing.sleep(settings.warmUp());
                settings.log()
                        .accept("load is running; roll out: "
                                + settings.change().getStatement());
                range = waitForEnd(isFinished, activeGroups, settings);
                activeGroups.getFirst().traffic().waitForReplies(range);
            } finally {
                Parallel.runAll(
                        activeGroups,
                        activeGroups.size(),
                        group -> group.traffic().close());
            }
            Queue<GroupResult> results = new ConcurrentLinkedQueue<>();
            Parallel.runAll(activeGroups, concurrency, group -> results.add(verifyGroup(group, range, settings)));
            return new Result(
                    results.stream().allMatch(GroupResult::valid),
                    Timing.toSeconds(range.getLengthNanos()),
                    results.stream().filter(GroupResult::migrated).count(),
                    results.stream()
                            .mapToDouble(GroupResult::longestWriteGapMs)
                            .max()
                            .orElseThrow(),
                    results.stream()
                            .sorted(Comparator.comparing(GroupResult::group))
                            .toList());
        } finally {
            loadedGroups.forEach(group -> group.workload().close());
        }
    }

    /** Logs the load of the busiest group meanwhile. */
    private static TimeRange waitForEnd(BooleanSupplier isFinished, List<ActiveGroup> groups, BenchSettings settings) {
        ActiveGroup busiest = Collections.max(
                groups, Comparator.comparingInt(group -> group.offered().load().writesPerSecond()));
        long startNanos = Timing.getNanos();
        while (!Timing.pollUntil(PROGRESS_INTERVAL, isFinished)) {
            settings.log()
                    .accept(busiest.offered().endpoints().name() + ": "
                            + TimelinePoint.formatRecentLoad(busiest.traffic()));
        }
        return TimeRange.endNow(startNanos);
    }

    private static List<WriteGap> listWriteGaps(Traffic traffic, TimeRange range) {
        return traffic.writes()
                .streamGaps(range)
                .filter(gap -> gap.getLengthNanos() > MIN_LISTED_GAP.toNanos())
                .map(gap -> new WriteGap(
                        Timing.toInstant(gap.startNanos()).toEpochMilli(), Timing.toMillis(gap.getLengthNanos())))
                .toList();
    }

    private static GroupResult verifyGroup(ActiveGroup group, TimeRange range, BenchSettings settings) {
        String name = group.offered().endpoints().name();
        LoadSettings load = group.offered().load();
        boolean migrated = group.workload().isMigrated();
        Correctness correctness = settings.verifyWorkload(group.workload(), migrated);
        List<Check> checks = correctness.listSafetyChecks();
        GroupResult result = new GroupResult(
                name,
                Check.areAllPassed(checks),
                migrated,
                load.writesPerSecond(),
                load.readsPerSecond(),
                group.traffic().writes().findLongestGapMillis(range),
                listWriteGaps(group.traffic(), range),
                group.traffic().writes().summarize(range),
                group.traffic().reads().summarize(range),
                checks,
                correctness);
        settings.log().accept(result.formatText().strip());
        return result;
    }
}
