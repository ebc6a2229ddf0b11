package io.quorate.cluster.admin.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Plans a check again for the tables that were created meanwhile, and for those whose keyspaces a step has skipped. */
final class PlanSequence {
    static final int MAX_PLAN_COUNT = 100;

    private PlanSequence() {}

    /**
     * Gives each keyspace to {@code scanner} once, which returns whether it skipped none. Returns false if rewrites may
     * have kept a table from being compared.
     */
    static boolean scanKeyspaces(Supplier<CheckApi.Plan> planner, Predicate<List<ScanPosition>> scanner) {
        Set<Long> plannedIds = new HashSet<>();
        List<ScanPosition> scannedPositions = List.of();
        for (int planNumber = 0; planNumber < MAX_PLAN_COUNT; planNumber++) {
            List<ScanPosition> positions = planner.get().positions();
            // The second plan also has the tables that were created during the first.
            if (planNumber > 1 && listIds(positions).containsAll(listIds(scannedPositions))) {
                return true;
            }
            scannedPositions = positions.stream()
                    .filter(position -> plannedIds.add(position.keyspaceId()))
                    .toList();
            if (scannedPositions.isEmpty() || (scanner.test(scannedPositions) && planNumber > 0)) {
                return true;
            }
        }
        return false;
    }

    private static Set<Long> listIds(List<ScanPosition> positions) {
        return positions.stream().map(ScanPosition::keyspaceId).collect(Collectors.toSet());
    }
}
