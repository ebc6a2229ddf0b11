package io.quorate.workload.history;

import io.quorate.workload.Findings;
import io.quorate.workload.client.WriteOutcome;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** P1: on every node, an acknowledged write took effect once, a refused one never, and an unknown one at most once. */
final class DurabilityChecker {
    private DurabilityChecker() {}

    static void checkHistory(History history, Findings violations) {
        Set<Long> deletableKeys = findPossiblyDeletedKeys(history);
        for (History.FinalTable table : history.finalTables()) {
            for (History.Write write : history.writes()) {
                for (long key : write.keys()) {
                    List<Long> list = table.lists().get(key);
                    boolean isDeleted = list == null && deletableKeys.contains(key);
                    if (!isDeleted && !isConsistent(write, list == null ? List.of() : list)) {
                        violations.add("row %d on %s is %s after %s".formatted(key, table.node(), list, write));
                    }
                }
            }
        }
    }

    static Set<Long> findPossiblyDeletedKeys(History history) {
        return history.writes().stream()
                .filter(write -> write.delete() && write.outcome() != WriteOutcome.REFUSED)
                .flatMap(write -> write.keys().stream())
                .collect(Collectors.toSet());
    }

    private static boolean isConsistent(History.Write write, List<Long> finalList) {
        int occurrenceCount = Collections.frequency(finalList, write.token());
        return switch (write.outcome()) {
            case ACKNOWLEDGED -> !write.delete() && occurrenceCount == 1;
            case REFUSED -> occurrenceCount == 0;
            case UNKNOWN -> occurrenceCount <= 1;
        };
    }
}
