package io.quorate.sql.write;

import io.quorate.language.expression.Expression;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.value.Binary;
import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.sql.plan.PlanNode;
import io.quorate.sql.plan.PlanningContext;
import io.quorate.sql.plan.Scope;
import io.quorate.sql.plan.TableUse;
import io.quorate.transaction.LockedRow;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The plan of a DELETE. */
public final class DeletePlan implements WritePlan {
    private final TableUse target;
    private final RowSelector selector;
    private final ForeignKeyPlan foreignKeys;
    private final boolean ignore;

    /** The WHERE clause, if a cascade can change a selected row before it is deleted. */
    private final @Nullable Expression condition;

    public DeletePlan(Statement.Delete statement, PlanningContext planning) {
        target = planning.useDeleteTarget(statement);
        TableLayout table = target.table();
        Scope scope = Scope.ofTable(planning, table, statement.table().alias());
        selector = new RowSelector(target, statement.selection(), scope, false);
        planning.tables().checkReadsOfTarget(target, 0);
        foreignKeys = new ForeignKeyPlan(target, new ForeignKeyPlan.Writes(false, true, List.of()), planning);
        ignore = statement.ignore();
        Node where = statement.selection().where();
        condition = where != null && foreignKeys.cascadesToTarget()
                ? scope.createBinder("where clause").bindNode(where)
                : null;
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
        if (foreignKeys.cascadesToTarget()) {
            return new UpdateResult(deleteRemainingRows(rows, writes, editor, context), 0, "");
        }
        long deletedCount = 0;
        for (LockedRow row : rows) {
            deletedCount += editor.deleteRow(row) ? 1 : 0;
        }
        return new UpdateResult(deletedCount, 0, "");
    }

    /** As in MySQL, a row that a cascade has removed from the selection does not count against LIMIT. */
    private long deleteRemainingRows(
            List<LockedRow> selectedRows, TableWrites writes, RowEditor editor, ExecutionContext context) {
        long limit = selector.getScanLimit(context);
        long deletedCount = 0;
        Set<Binary> keptKeys = new HashSet<>();
        List<LockedRow> rows = selectedRows;
        for (long requestedCount = limit; ; rows = selector.lockFirstRows(writes, context, requestedCount)) {
            for (LockedRow selected : rows) {
                Binary key = new Binary(
                        target.table().getKeyCodec(TableLayout.PRIMARY).encodeKey(selected.getValues()));
                LockedRow row = keptKeys.contains(key) || deletedCount + keptKeys.size() == limit
                        ? null
                        : writes.getLocker().lockRow(key.bytes(), Statement.Locking.FOR_UPDATE);
                if (row == null) {
                    continue;
                }
                boolean isSelected = condition == null
                        || Arrays.equals(row.getImage(), selected.getImage())
                        || condition.isTrue(row.getValues(), context);
                if (!isSelected) {
                    continue;
                }
                if (editor.deleteRow(row)) {
                    deletedCount++;
                } else {
                    keptKeys.add(key);
                }
            }
            if (rows.size() < requestedCount || deletedCount + keptKeys.size() == limit) {
                return deletedCount;
            }
            requestedCount = limit - deletedCount;
        }
    }
}
