package io.quorate.migration.cutover;

import io.quorate.base.Majority;
import io.quorate.migration.BuildReport;
import io.quorate.migration.pacing.RowLimits;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a group is from its cut-over.
 *
 * @param fraction the elapsed share of the time, from 0 to 1
 */
public record GroupProgress(double fraction, @Nullable Duration remainingTime) {

    /** Combines {@code reports} of one build. If they are no majority, the least advanced one stands for the others. */
    public static GroupProgress combineReports(List<BuildReport> reports, int voterCount, long maxRowsPerSecond) {
        if (reports.isEmpty()) {
            return new GroupProgress(0, null);
        }
        int majorityRank = Math.min(Majority.computeSize(voterCount), reports.size()) - 1;
        List<Double> fractions = reports.stream()
                .map(report -> report.progress().fraction())
                .sorted(Comparator.reverseOrder())
                .toList();
        // Under a row limit a node that is behind runs faster, and delays the end only if it cannot reach the leader.
        double remainingFraction =
                (1 - fractions.get(majorityRank)) / RowLimits.estimateCatchUpSpeedup(maxRowsPerSecond);
        return new GroupProgress(
                Math.min(fractions.getFirst(), 1 - remainingFraction),
                reports.stream()
                        .flatMap(report -> Stream.ofNullable(report.remainingTime()))
                        .sorted()
                        .skip(majorityRank)
                        .findFirst()
                        .orElse(null));
    }

    /** Adds the wait for the build of the primary, which the cut-over needs too unless it is replaced. */
    public GroupProgress includePrimary(BuildReport primary, Duration elapsedTime) {
        Duration primaryTime = primary.remainingTime();
        if (remainingTime == null || primaryTime == null || primaryTime.compareTo(remainingTime) <= 0) {
            return this;
        }
        Duration gap = primaryTime.minus(remainingTime);
        Duration maxDelay = CutOverDecider.computeToleratedPrimaryDelay(elapsedTime.plus(remainingTime))
                .plus(CutOverDecider.SWITCHOVER_THRESHOLD);
        Duration delay = Collections.min(List.of(gap, maxDelay));
        double deficit = Math.max(0, fraction - primary.progress().fraction());
        // A primary that catches up under a row limit has a large deficit, but causes little delay.
        double delayShare = (double) delay.toNanos()
                / elapsedTime.plus(remainingTime).plus(delay).toNanos();
        return new GroupProgress(
                fraction - Math.min(delayShare, deficit * delay.toNanos() / gap.toNanos()), remainingTime.plus(delay));
    }

    /** Returns the most advanced of {@code reports} for each build. */
    public static List<BuildReport> listLeaders(Stream<BuildReport> reports) {
        return List.copyOf(reports.filter(report -> !report.isFailed())
                .collect(Collectors.toMap(
                        BuildReport::buildId,
                        report -> report,
                        (first, second) -> first.progress().countRowsBehind(second.progress()) > 0 ? second : first))
                .values());
    }
}
