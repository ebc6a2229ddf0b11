package io.quorate.workload.history;

import io.quorate.workload.Findings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * P4: each migration completes unless it has a reason to roll back, and obeys its controls. Afterwards every node has
 * the last layout and the same rows, each exactly once, with no deleted row among them and an index that matches them.
 */
final class MigrationChecker {
    private MigrationChecker() {}

    static void checkHistory(History history, Findings violations) {
        history.migrations().stream()
                .filter(migration -> !migration.completed() && !migration.rollbackPermitted())
                .forEach(migration -> violations.add("rolled back although every row fits: " + migration));
        history.migrationAudits().stream()
                .filter(audit -> !audit.expected().equals(audit.actual()))
                .forEach(audit -> violations.add(audit.toString()));
        history.indexAudits().stream()
                .filter(audit -> !audit.rowTotals().equals(audit.indexTotals()))
                .forEach(audit -> violations.add("the index differs from the rows in " + audit));
        List<History.Migration> completed = history.listCompletedMigrations();
        int expectedGeneration = completed.isEmpty() ? 0 : completed.getLast().generation();
        History.FinalTable reference = history.finalTables().getFirst();
        for (History.FinalTable table : history.finalTables()) {
            if (table.generation() != expectedGeneration) {
                violations.add("%s has generation=%d, expected %d"
                        .formatted(table.node(), table.generation(), expectedGeneration));
            }
            if (table.rowCount() != table.lists().size()) {
                violations.add("%s has %d rows with %d distinct keys"
                        .formatted(table.node(), table.rowCount(), table.lists().size()));
            }
            if (!table.lists().equals(reference.lists())) {
                violations.add("the rows on %s differ from those on %s".formatted(table.node(), reference.node()));
            }
        }
        checkRowSet(history, reference, violations);
    }

    private static void checkRowSet(History history, History.FinalTable table, Findings violations) {
        Set<Long> savedKeys = LongStream.rangeClosed(1, history.initialRowCount())
                .boxed()
                .collect(Collectors.toCollection(HashSet::new));
        Set<Long> deletedKeys = new HashSet<>();
        history.writes().stream()
                .filter(History.Write::isAcknowledged)
                .forEach(write -> (write.delete() ? deletedKeys : savedKeys).addAll(write.keys()));
        savedKeys.removeAll(DurabilityChecker.findPossiblyDeletedKeys(history));
        savedKeys.stream()
                .filter(key -> !table.lists().containsKey(key))
                .forEach(key -> violations.add("saved row %d is missing on %s".formatted(key, table.node())));
        deletedKeys.stream()
                .filter(table.lists()::containsKey)
                .forEach(key -> violations.add("deleted row %d is present on %s".formatted(key, table.node())));
    }
}
