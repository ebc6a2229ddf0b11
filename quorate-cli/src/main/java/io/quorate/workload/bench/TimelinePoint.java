package io.quorate.workload.bench;

import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.load.GroupMonitor;
import io.quorate.workload.load.LatencySummary;
import io.quorate.workload.load.RequestSchedule;
import io.quorate.workload.load.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The load in one interval, for plots. Rates count the requests that completed in it, latencies those scheduled in it.
 *
 * @param seconds the start of the interval, from the start of the migration or measurement
 * @param generatorSendDelayP99Ms the part of the writes' latency that the load generator added before it sent them
 */
public record TimelinePoint(
        double seconds,
        long writesPerSecond,
        long readsPerSecond,
        double writeP50Ms,
        double writeP99Ms,
        double writeMaxMs,
        double readP99Ms,
        double applyLagP99Ms,
        double generatorSendDelayP99Ms) {
    private static final int INTERVALS_PER_SECOND = 4;
    private static final Duration INTERVAL = Duration.ofSeconds(1).dividedBy(INTERVALS_PER_SECOND);

    static List<TimelinePoint> computeTimeline(
            Traffic traffic, GroupMonitor monitor, TimeRange range, long originNanos) {
        List<TimeRange> intervals = range.listWindows(INTERVAL, INTERVAL);
        long[] writeCounts = traffic.writes().countCompletions(intervals);
        long[] readCounts = traffic.reads().countCompletions(intervals);
        return IntStream.range(0, intervals.size())
                .parallel()
                .mapToObj(index -> {
                    TimeRange interval = intervals.get(index);
                    LatencySummary writes = traffic.writes().summarize(interval);
                    return new TimelinePoint(
                            Timing.toSeconds(interval.startNanos() - originNanos),
                            writeCounts[index] * INTERVALS_PER_SECOND,
                            readCounts[index] * INTERVALS_PER_SECOND,
                            writes.p50Ms(),
                            writes.p99Ms(),
                            writes.maxMs(),
                            traffic.reads().summarize(interval).p99Ms(),
                            monitor.computeApplyLagP99Millis(interval),
                            traffic.writes().computeSendDelayP99Millis(interval));
                })
                .toList();
    }

    /** Describes the most recent second whose requests have had time to complete. */
    static String formatRecentLoad(Traffic traffic) {
        TimeRange second =
                TimeRange.startAt(Timing.getNanos() - INTERVAL.plusSeconds(1).toNanos(), Duration.ofSeconds(1));
        return "writes=%s reads=%s"
                .formatted(formatRequests(traffic.writes(), second), formatRequests(traffic.reads(), second));
    }

    private static String formatRequests(RequestSchedule schedule, TimeRange second) {
        LatencySummary summary = schedule.summarize(second);
        return "%d/s (%s)"
                .formatted(
                        schedule.streamCompletions(second).count(),
                        summary.getCompletedPercent() > 99
                                ? "p50 %.1f, p99 %.1f ms".formatted(summary.p50Ms(), summary.p99Ms())
                                : summary.offered() - summary.completed() + " unanswered");
    }
}
