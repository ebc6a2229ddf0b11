package io.quorate.workload.faults;

/** How the operator runs the migration of one round. {@link MigrationRound} implements the scenarios. */
public enum MigrationScenario {
    /** The cut-over is postponed, and the fault follows {@code complete}. */
    POSTPONED,
    /** The fault follows the submission, which is repeated under one id until it is answered. */
    IMMEDIATE,
    /** The first attempt is cancelled, and the fault hits the second. */
    RETRY,
    /** The migration completes, and the fault follows {@code revert}. */
    REVERT,
    /** A second migration, which needs a column that the first one adds, is queued behind it. */
    QUEUED,
    /** The migration adds a unique index, and the insert of a duplicate races with the cut-over and the fault. */
    DUPLICATE,
    /** As {@link #DUPLICATE}, under {@code --on-conflict wait}. The duplicate is deleted after the fault. */
    DUPLICATE_WITH_WAIT;

    /** Returns whether the migration that the fault hits waits for {@code complete}. */
    boolean postponesCutOver() {
        return this != IMMEDIATE && this != REVERT;
    }

    boolean writesDuplicate() {
        return this == DUPLICATE || this == DUPLICATE_WITH_WAIT;
    }

    /** Returns whether the scenario can run the change that follows {@code layout}. */
    boolean isPossibleOn(ListLayout layout) {
        return this == REVERT ? layout.getNextChange().revertible() : !(writesDuplicate() && layout.uniqueReference());
    }
}
