package io.quorate.workload.bench;

import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.load.ChangeFeed;
import io.quorate.workload.load.GroupMonitor;
import io.quorate.workload.load.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the clients saw from one event of a run until the next.
 *
 * @param seconds from the submission until the event
 * @param writeGapMs the longest time without an acknowledged write, which includes a failover
 * @param feedLagMs null without a change feed
 */
public record FaultCost(
        double seconds,
        String description,
        double worstWriteP99Ms,
        double worstReadP99Ms,
        double writeGapMs,
        double applyLagP99Ms,
        @Nullable Double feedLagMs) {
    static final String HEADER = "  %9s %12s %12s %10s %10s %10s  %s%n"
            .formatted("SECONDS", "WRITE_P99_MS", "READ_P99_MS", "GAP_MS", "LAG_MS", "FEED_MS", "EVENT");

    private static final Duration MIN_LENGTH = Duration.ofSeconds(3);

    /** Joins each of the sorted {@code events} with those that follow it within 3 s, as a restart follows its kill. */
    static List<ObservedFaults.Event> mergeEvents(List<ObservedFaults.Event> events) {
        List<ObservedFaults.Event> merged = new ArrayList<>();
        for (ObservedFaults.Event event : events) {
            if (merged.isEmpty() || event.nanos() - merged.getLast().nanos() >= MIN_LENGTH.toNanos()) {
                merged.add(event);
            } else {
                ObservedFaults.Event first = merged.removeLast();
                merged.add(new ObservedFaults.Event(first.nanos(), first.description() + "; " + event.description()));
            }
        }
        return merged;
    }

    /** {@code range} starts at the submission. Requests scheduled in {@code excluded} are left out of the latencies. */
    static List<FaultCost> computeCosts(
            List<ObservedFaults.Event> events,
            Traffic traffic,
            GroupMonitor monitor,
            @Nullable ChangeFeed feed,
            TimeRange range,
            TimeRange... excluded) {
        List<ObservedFaults.Event> merged = mergeEvents(
                events.stream().filter(event -> range.contains(event.nanos())).toList());
        List<FaultCost> costs = new ArrayList<>();
        for (int index = 0; index < merged.size(); index++) {
            ObservedFaults.Event event = merged.get(index);
            TimeRange period = new TimeRange(
                    event.nanos(),
                    index + 1 < merged.size() ? merged.get(index + 1).nanos() : range.endNanos());
            costs.add(new FaultCost(
                    Timing.toSeconds(event.nanos() - range.startNanos()),
                    event.description(),
                    LoadLimits.findWorstP99Millis(traffic.writes(), period, excluded),
                    LoadLimits.findWorstP99Millis(traffic.reads(), period, excluded),
                    traffic.writes().findLongestGapMillis(period),
                    monitor.computeApplyLagP99Millis(period),
                    feed == null ? null : feed.findMaxLagMillis(period)));
        }
        return costs;
    }

    String formatText() {
        return "  %9.1f %12.1f %12.1f %10.1f %10.1f %10s  %s%n"
                .formatted(
                        seconds,
                        worstWriteP99Ms,
                        worstReadP99Ms,
                        writeGapMs,
                        applyLagP99Ms,
                        feedLagMs == null ? "none" : "%.1f".formatted(feedLagMs),
                        description);
    }
}
