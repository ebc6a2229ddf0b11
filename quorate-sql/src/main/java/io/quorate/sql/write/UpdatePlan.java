package io.quorate.sql.write;

import io.quorate.language.syntax.Statement;
import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.sql.plan.PlanNode;
import io.quorate.sql.plan.PlanningContext;
import io.quorate.sql.plan.Scope;
import io.quorate.sql.plan.TableUse;
import io.quorate.transaction.LockedRow;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import java.util.List;

/** The plan of an UPDATE. All rows are selected before the first is changed, so none is changed twice. */
public final class UpdatePlan implements WritePlan {
    private final TableUse target;
    private final RowSelector selector;
    private final List<ColumnAssignment> assignments;
    private final boolean ignore;
    private final ForeignKeyPlan foreignKeys;

    public UpdatePlan(Statement.Update statement, PlanningContext planning) {
        target = planning.useTable(statement.table());
        TableLayout table = target.table();
        Scope scope = Scope.ofTable(planning, table, statement.table().alias());
        selector = new RowSelector(target, statement.selection(), scope, true);
        assignments = ColumnAssignment.bindAll(
                statement.assignments(), scope, ColumnAssignment.createBinder(scope, scope, table));
        ColumnAssignment.checkTargets(table, assignments);
        ignore = statement.ignore();
        planning.tables().checkReadsOfTarget(target, 0);
        foreignKeys = new ForeignKeyPlan(target, new ForeignKeyPlan.Writes(false, false, assignments), planning);
    }

    @Override
    public PlanNode getTree() {
        return selector.getTree();
    }

    @Override
    public UpdateResult executeWrite(ExecutionContext context) {
        TableWrites writes = context.getWrites(target);
        RowEditor editor = new RowEditor(writes, foreignKeys, context, ignore);
        List<LockedRow> rows = selector.lockRows(writes, context);
        int changedCount = 0;
        for (LockedRow row : rows) {
            changedCount +=
                    editor.updateRow(row, row.getValues().clone(), assignments) == RowEditor.Outcome.CHANGED ? 1 : 0;
            editor.finishRow();
        }
        return createResult(rows.size(), changedCount, context);
    }

    static UpdateResult createResult(int matchedCount, int changedCount, ExecutionContext context) {
        return new UpdateResult(
                context.getSessionAccess().getOptions().foundRows() ? matchedCount : changedCount,
                context.getAssignedInsertId(),
                UpdateResult.formatUpdateSummary(matchedCount, changedCount, context.getWarningCount()));
    }
}
