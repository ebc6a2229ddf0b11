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

/** The plan of a DELETE. */
public final class DeletePlan implements WritePlan {
    private final TableUse target;
    private final RowSelector selector;

    public DeletePlan(Statement.Delete statement, PlanningContext planning) {
        target = planning.useDeleteTarget(statement);
        TableLayout table = target.table();
        Scope scope = Scope.ofTable(planning, table, statement.table().alias());
        selector = new RowSelector(target, statement.selection(), scope, false);
        planning.tables().checkReadsOfTarget(target, 0);
    }

    @Override
    public PlanNode getTree() {
        return selector.getTree();
    }

    @Override
    public UpdateResult executeWrite(ExecutionContext context) {
        TableWrites writes = context.getWrites(target);
        List<LockedRow> rows = selector.lockRows(writes, context);
        rows.forEach(writes::deleteRow);
        return new UpdateResult(rows.size(), 0, "");
    }
}
