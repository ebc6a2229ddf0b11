package io.quorate.sql.plan;

/**
 * A derived table, or one reference to a WITH query, by the range of its {@link TableUse} indexes.
 *
 * @param queryName the name of the WITH query, or empty
 * @param isMaterialized whether MySQL never merges it into the enclosing query
 * @param runSlot the slot in which the innermost enclosing subquery stores its outer row when it runs, or -1 outside one
 * @param isInnerTable whether another table precedes it in the order of its join
 * @param table its node in the plan
 */
public record DerivedRead(
        int firstUseIndex,
        int endUseIndex,
        String queryName,
        boolean isMaterialized,
        boolean isCorrelated,
        int runSlot,
        boolean isInnerTable,
        PlanNode.DerivedTable table) {
    DerivedRead withRunSlot(int slot) {
        return new DerivedRead(
                firstUseIndex, endUseIndex, queryName, isMaterialized, isCorrelated, slot, isInnerTable, table);
    }

    DerivedRead toInnerTable() {
        return new DerivedRead(
                firstUseIndex, endUseIndex, queryName, isMaterialized, isCorrelated, runSlot, true, table);
    }
}
