package io.quorate.workload.faults;

import java.util.StringJoiner;

/**
 * One layout of the {@link ListTable}.
 *
 * @param generation identifies the layout in results
 * @param changeIndex the index in {@link LayoutChange#CYCLE} of the change that comes next
 * @param uniqueReference whether the column {@code reference} has a unique index
 */
record ListLayout(int generation, int changeIndex, boolean uniqueReference) {
    static final ListLayout INITIAL = new ListLayout(0, 0, false);

    LayoutChange getNextChange() {
        return LayoutChange.CYCLE.get(changeIndex);
    }

    /** Returns the layout after the next change, with a generation above {@code lastUsedGeneration}. */
    ListLayout planSuccessor(int lastUsedGeneration, boolean withUniqueReference) {
        // The parity of the generation selects the type of last_token, which only a method that checks the rows can
        // narrow.
        boolean wideToken = !getNextChange().method().checksRows() || !ListTable.hasWideToken(generation);
        int next = lastUsedGeneration + (ListTable.hasWideToken(lastUsedGeneration + 1) == wideToken ? 1 : 2);
        return new ListLayout(next, (changeIndex + 1) % LayoutChange.CYCLE.size(), withUniqueReference);
    }

    /**
     * Returns the statement that changes this layout into {@code successor}.
     *
     * @param forRevert whether to drop no column, so that the statement can be reverted, which it then must be
     */
    String formatMigration(ListLayout successor, boolean forRevert) {
        StringJoiner clauses = new StringJoiner(", ", "ALTER TABLE " + ListTable.NAME + " ", "");
        clauses.add(ListTable.formatGenerationChange(generation, successor.generation, forRevert));
        if (uniqueReference) {
            clauses.add("DROP KEY by_reference");
        }
        if (successor.uniqueReference) {
            clauses.add("ADD UNIQUE KEY by_reference (reference)");
        }
        return clauses.add(getNextChange().clauses()).toString();
    }
}
