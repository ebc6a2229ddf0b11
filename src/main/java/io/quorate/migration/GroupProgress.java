package io.quorate.migration;

import io.quorate.migration.pacing.RowLimits;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a group is from a ready majority.
 *
 * @param fraction the elapsed share of the time, from 0 to 1
 */
public record GroupProgress(double fraction, @Nullable Duration remainingTime) {
    /** Combines {@code reports} of one build. If they are no majority, the least advanced one stands for the others. */
    public static GroupProgress combineReports(List<BuildReport> reports, int voterCount, long maxRowsPerSecond) {
        if (reports.isEmpty()) {
            return new GroupProgress(0, null);
        }
        int majorityRank = Math.min(voterCount / 2, reports.size() - 1);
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
