package io.quorate.workload.bench;

import io.quorate.workload.Check;
import io.quorate.workload.TimeRange;
import io.quorate.workload.load.GroupMonitor;
import io.quorate.workload.load.LatencySummary;
import io.quorate.workload.load.RequestSchedule;
import io.quorate.workload.load.Traffic;
import java.time.Duration;
import java.util.List;

/** The throughput, latency and lag limits within which a group counts as holding its load. */
final class LoadLimits {
    private static final Duration WINDOW = Duration.ofSeconds(10);
    private static final Duration WINDOW_STEP = Duration.ofMillis(500);
    private static final double MIN_COMPLETED_PERCENT = 99;
    private static final double MAX_P99_MILLIS = 25;
    private static final double MAX_P999_MILLIS = 100;
    private static final double MAX_APPLY_LAG_MILLIS = 1000;
    private static final double MAX_SEND_DELAY_MILLIS = 5;

    private LoadLimits() {}

    /** Requests scheduled in {@code excluded} are left out of the throughput and latency limits. */
    static List<Check> checkLoad(Traffic traffic, GroupMonitor monitor, TimeRange range, TimeRange... excluded) {
        double completedPercent = Math.min(
                traffic.writes().summarize(range, excluded).getCompletedPercent(),
                traffic.reads().summarize(range, excluded).getCompletedPercent());
        return List.of(
                Check.requireAtLeast("offered_load_completed_percent", completedPercent, MIN_COMPLETED_PERCENT),
                Check.requireAtMost(
                        "worst_10s_write_p99_ms",
                        findWorstP99Millis(traffic.writes(), range, excluded),
                        MAX_P99_MILLIS),
                Check.requireAtMost(
                        "worst_10s_read_p99_ms", findWorstP99Millis(traffic.reads(), range, excluded), MAX_P99_MILLIS),
                Check.requireAtMost("apply_lag_p99_ms", monitor.computeApplyLagP99Millis(range), MAX_APPLY_LAG_MILLIS));
    }

    /** {@code writes} and {@code reads} are the requests during a migration. */
    static List<Check> checkTailLatency(LatencySummary writes, LatencySummary reads) {
        return List.of(
                Check.requireAtMost("write_p999_ms", writes.p999Ms(), MAX_P999_MILLIS),
                Check.requireAtMost("read_p999_ms", reads.p999Ms(), MAX_P999_MILLIS));
    }

    /** A run in which this check fails is void, because it has measured the load generator. */
    static Check checkGenerator(Traffic traffic, TimeRange range, TimeRange... excluded) {
        return Check.requireAtMost(
                "generator_send_delay_p99_ms",
                Math.max(
                        traffic.writes().computeSendDelayP99Millis(range, excluded),
                        traffic.reads().computeSendDelayP99Millis(range, excluded)),
                MAX_SEND_DELAY_MILLIS);
    }

    static double findWorstP99Millis(RequestSchedule schedule, TimeRange range, TimeRange... excluded) {
        return range.listWindows(WINDOW, WINDOW_STEP).parallelStream()
                .mapToDouble(window -> schedule.summarize(window, excluded).p99Ms())
                .max()
                .orElseThrow();
    }
}
