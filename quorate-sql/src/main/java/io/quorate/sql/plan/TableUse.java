package io.quorate.sql.plan;

import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableReference;
import io.quorate.transaction.TableLayout;

/**
 * One reference of a plan to a user table.
 *
 * @param index its position in {@link StatementPlan#tables}
 * @param isTargetOfJoin whether the planner has given a possible target exclusive locks
 */
public record TableUse(int index, TableLayout table, TableReference reference, boolean isTargetOfJoin) {
    TableUse(int index, TableLayout table, TableReference reference) {
        this(index, table, reference, false);
    }

    public long getTableId() {
        return table.getDefinition().id();
    }

    public TableReference.Mode getMode() {
        return reference.mode();
    }

    /** Returns how the rows are locked, if they are. */
    Statement.Locking getLocking() {
        return new Statement.Locking(getMode() == TableReference.Mode.EXCLUSIVE, reference.lockWait());
    }
}
