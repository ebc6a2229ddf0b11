package io.quorate.workload.history;

import io.quorate.workload.Findings;
import java.util.List;
import java.util.stream.Collectors;

/** P3: each read has exactly one layout, the table is never missing, and no node goes back to an older layout. */
final class LayoutChecker {
    private LayoutChecker() {}

    static void checkHistory(History history, Findings violations) {
        history.failedReads().stream()
                .filter(read -> !read.unavailable())
                .forEach(read -> violations.add(read.toString()));
        history.reads().stream()
                .collect(Collectors.groupingBy(History.Read::node))
                .values()
                .forEach(reads -> checkNode(reads, violations));
    }

    private static void checkNode(List<History.Read> reads, Findings violations) {
        RunningMaximum shownGeneration = new RunningMaximum();
        reads.forEach(read -> shownGeneration.addValue(read.time().endNanos(), read.generation()));
        for (History.Read read : reads) {
            long minGeneration = shownGeneration.getMaximumBefore(read.time().startNanos());
            if (read.generation() == History.MIXED_GENERATION) {
                violations.add("mixed layout in " + read);
            } else if (read.generation() < minGeneration) {
                violations.add("the node had shown generation %d before %s".formatted(minGeneration, read));
            }
        }
    }
}
