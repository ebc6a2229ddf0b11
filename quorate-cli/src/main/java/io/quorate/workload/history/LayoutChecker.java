package io.quorate.workload.history;

import io.quorate.workload.Findings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * P3: each read has exactly one layout, which a completed migration created; the table is never missing; and no node
 * goes back to an older layout. A revert repeats a generation, so a read counts as the oldest layout that it can be.
 */
final class LayoutChecker {
    /** One layout. {@code version} counts the cut-overs up to it, and no read can show it before {@code startNanos}. */
    private record Layout(int version, int generation, long startNanos) {}

    private LayoutChecker() {}

    static void checkHistory(History history, Findings violations) {
        Map<Integer, List<Layout>> layoutsByGeneration =
                listLayouts(history).stream().collect(Collectors.groupingBy(Layout::generation));
        history.failedReads().stream()
                .filter(read -> !read.unavailable())
                .forEach(read -> violations.add(read.toString()));
        history.reads().stream()
                .collect(Collectors.groupingBy(History.Read::node))
                .values()
                .forEach(reads -> checkNode(reads, layoutsByGeneration, violations));
    }

    private static List<Layout> listLayouts(History history) {
        List<Layout> layouts = new ArrayList<>(List.of(new Layout(0, 0, 0)));
        for (History.Migration migration : history.listCompletedMigrations()) {
            layouts.add(new Layout(
                    layouts.size(), migration.generation(), migration.time().startNanos()));
        }
        return layouts;
    }

    private static void checkNode(
            List<History.Read> reads, Map<Integer, List<Layout>> layoutsByGeneration, Findings violations) {
        RunningMaximum shownVersion = new RunningMaximum();
        List<History.Read> readsByStart = reads.stream()
                .sorted(Comparator.comparingLong(read -> read.time().startNanos()))
                .toList();
        for (History.Read read : readsByStart) {
            long minVersion = shownVersion.getMaximumBefore(read.time().startNanos());
            List<Layout> candidates = layoutsByGeneration.getOrDefault(read.generation(), List.of()).stream()
                    .filter(layout -> layout.startNanos() <= read.time().endNanos())
                    .toList();
            Optional<Layout> shown = candidates.stream()
                    .filter(layout -> layout.version() >= minVersion)
                    .findFirst();
            if (shown.isPresent()) {
                shownVersion.addValue(read.time().endNanos(), shown.get().version());
            } else if (read.generation() == History.MIXED_GENERATION) {
                violations.add("mixed layout in " + read);
            } else if (candidates.isEmpty()) {
                violations.add("no migration that is known to have completed created the layout of " + read);
            } else {
                violations.add("the node had shown the layout of cut-over %d before %s".formatted(minVersion, read));
            }
        }
    }
}
