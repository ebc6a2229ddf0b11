package io.quorate.sql.write;

import io.quorate.language.runtime.MemoryAccount;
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
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The plan of an UPDATE. All rows are selected before the first is changed, so none is changed twice. */
public final class UpdatePlan implements WritePlan {
    private final TableUse target;
    private final RowSelector selector;
    private final List<ColumnAssignment> assignments;
    private final boolean ignore;
    private final ForeignKeyPlan foreignKeys;

    /** Null unless the assignments read the target, which they can only through a derived table or a WITH query. */
    private final @Nullable WriteDeferral deferral;

    private final @Nullable UpdateDryRun dryRun;

    public UpdatePlan(Statement.Update statement, PlanningContext planning) {
        target = planning.useTable(statement.table());
        TableLayout table = target.table();
        Scope scope = Scope.ofTable(planning, table, statement.table().alias());
        selector = new RowSelector(target, statement.selection(), scope, true);
        int selectionUseCount = planning.tables().getUseCount();
        assignments = ColumnAssignment.bindAll(
                statement.assignments(), scope, ColumnAssignment.createBinder(scope, scope, table));
        ColumnAssignment.checkTargets(table, assignments);
        ignore = statement.ignore();
        planning.tables().checkReadsOfTarget(target, 0);
        deferral = planning.tables().checkReadsOfTarget(target, selectionUseCount)
                ? new WriteDeferral(planning.tables().listDerivedReads(target), selectionUseCount)
                : null;
        foreignKeys = new ForeignKeyPlan(target, new ForeignKeyPlan.Writes(false, false, assignments), planning);
        dryRun = foreignKeys.isEmpty() ? UpdateDryRun.createIfSupported(statement, table, selector, assignments) : null;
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
        if (deferral != null) {
            return createResult(
                    rows.size(), updateWithDeferredWrites(rows, writes, editor, deferral, context), context);
        }
        int changedCount = 0;
        for (LockedRow row : rows) {
            changedCount +=
                    editor.updateRow(row, row.getValues().clone(), assignments) == RowEditor.Outcome.CHANGED ? 1 : 0;
            editor.finishRow();
        }
        return createResult(rows.size(), changedCount, context);
    }

    /**
     * Follows an execution that has changed one row, and acquired only the lock of that row, which it did not hold before. Its reply does not wait for the row's pending
     * commits if it would be the same after the loss of any of them.
     */
    public void deferDependency(ExecutionContext context) {
        if (dryRun != null && context.getWarningCount() == 0) {
            context.getTransaction()
                    .deferDependency(image -> dryRun.changesImage(
                            image, new RowEditor(context.getWrites(target), foreignKeys, context, ignore), context));
        }
    }

    /** Once {@code deferral} requires it, no row is written until all have their values. Returns the number of changed rows. */
    private int updateWithDeferredWrites(
            List<LockedRow> rows,
            TableWrites writes,
            RowEditor writer,
            WriteDeferral deferral,
            ExecutionContext context) {
        // Each editor counts the rows for its error messages.
        RowEditor assigner = new RowEditor(writes, foreignKeys, context, ignore);
        Queue<@Nullable Object[]> assignedRows = new ArrayDeque<>();
        boolean defersWrites = false;
        int changedCount = 0;
        int writtenCount = 0;
        deferral.resetSlots(context);
        for (LockedRow row : rows) {
            @Nullable Object[] values = row.getValues().clone();
            assigner.assignColumns(values, assignments);
            assigner.finishRow();
            assignedRows.add(values);
            defersWrites = defersWrites || deferral.isRequired(context);
            if (defersWrites) {
                context.getMemory().addBytes(estimateAssignedBytes(values));
            }
            boolean isLast = writtenCount + assignedRows.size() == rows.size();
            while ((!defersWrites || isLast) && !assignedRows.isEmpty()) {
                RowEditor.Outcome outcome =
                        writer.writeAssignedRow(rows.get(writtenCount++), assignedRows.remove(), assignments);
                changedCount += outcome == RowEditor.Outcome.CHANGED ? 1 : 0;
                writer.finishRow();
            }
        }
        return changedCount;
    }

    /** The other values are shared with the locked row. */
    private long estimateAssignedBytes(@Nullable Object[] values) {
        long bytes = (long) Long.BYTES * values.length;
        for (ColumnAssignment assignment : assignments) {
            bytes += MemoryAccount.estimateValueBytes(values[assignment.position()]);
        }
        return bytes;
    }

    static UpdateResult createResult(int matchedCount, int changedCount, ExecutionContext context) {
        return new UpdateResult(
                context.getSessionAccess().getOptions().foundRows() ? matchedCount : changedCount,
                context.getAssignedInsertId(),
                UpdateResult.formatUpdateSummary(matchedCount, changedCount, context.getWarningCount()));
    }
}
