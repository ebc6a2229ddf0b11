package io.quorate.replication.simulation;

import io.quorate.migration.Migration;
import io.quorate.migration.Stage;
import java.util.List;

/**
 * The replicated migration state of the one simulated table.
 *
 * @param hasConflict whether the table holds a row that fits no new layout
 */
record TableLayout(long version, boolean hasConflict, List<Migration> migrations) {
    static final TableLayout INITIAL = new TableLayout(1, false, List.of());

    /** Returns the migration that is first in the queue, or null. */
    Migration findQueueHead() {
        for (Migration migration : migrations) {
            if (!migration.isFinished()) {
                return migration;
            }
        }
        return null;
    }

    /** Returns the id of the running build, or 0. */
    long getBuildId() {
        Migration head = findQueueHead();
        return head != null && head.stage() instanceof Stage.Running running ? running.buildId() : 0;
    }
}
