package io.quorate.sql.write;

import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.Column;
import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.sql.plan.PlanNode;
import io.quorate.sql.plan.PlanningContext;
import io.quorate.sql.plan.Scope;
import io.quorate.sql.plan.WriteJoin;
import io.quorate.transaction.TableLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The plan of an UPDATE of a join. Each row is updated once, with the values of its first match. */
public final class JoinUpdatePlan implements WritePlan {
    /** An assignment at the position of its column in {@code target}, and the positions that it reads in a joined row. */
    private record BoundAssignment(WriteJoin.Target target, ColumnAssignment assignment, BitSet readPositions) {}

    private record TableUpdate(
            WriteJoin.Target target, List<ColumnAssignment> assignments, ForeignKeyPlan foreignKeys) {}

    private final WriteJoin.Rows rows;
    private final List<TableUpdate> updates;
    private final boolean ignore;

    public JoinUpdatePlan(Statement.JoinUpdate statement, PlanningContext planning) {
        WriteJoin join = new WriteJoin(statement.from(), List.of(), planning);
        List<BoundAssignment> assignments = statement.assignments().stream()
                .map(assignment -> bindAssignment(assignment, join))
                .toList();
        rows = join.planRows(statement.where());
        updates = rows.targets().stream()
                .map(target -> planUpdate(target, assignments, planning))
                .toList();
        ignore = statement.ignore();
        refuseReadsOfAssignedColumns(assignments);
        for (TableUpdate update : updates) {
            if (rows.targets().stream()
                    .anyMatch(other -> !other.equals(update.target())
                            && update.foreignKeys().cascadesTo(other.use()))) {
                throw SqlException.unsupported("an UPDATE of several tables that cascades from one of them to another");
            }
        }
    }

    private static BoundAssignment bindAssignment(Statement.Assignment assignment, WriteJoin join) {
        Scope scope = join.getScope();
        int position = scope.getPosition((Node.ColumnName) assignment.target(), ColumnAssignment.CLAUSE);
        WriteJoin.Target target = join.addTargetOfColumn(position);
        List<ColumnAssignment> bound = new ArrayList<>(1);
        BitSet readPositions = join.findReadPositions(() -> bound.add(ColumnAssignment.bindValue(
                scope,
                position,
                assignment.value(),
                ColumnAssignment.createBinder(scope, scope, join::getTableColumn))));
        return new BoundAssignment(
                target,
                new ColumnAssignment(
                        position - target.offset(), bound.getFirst().source()),
                readPositions);
    }

    private static TableUpdate planUpdate(
            WriteJoin.Target target, List<BoundAssignment> all, PlanningContext planning) {
        List<ColumnAssignment> assignments = all.stream()
                .filter(bound -> bound.target().equals(target))
                .map(BoundAssignment::assignment)
                .toList();
        ColumnAssignment.checkTargets(target.use().table(), assignments);
        return new TableUpdate(
                target,
                assignments,
                new ForeignKeyPlan(target.use(), new ForeignKeyPlan.Writes(false, false, assignments), planning));
    }

    /**
     * MySQL updates the first table of its plan before it computes the other values, so an assignment reads either the
     * old or the new value of a column that an earlier assignment, or one of another table, changes.
     */
    private static void refuseReadsOfAssignedColumns(List<BoundAssignment> assignments) {
        BitSet changedAnywhere = new BitSet();
        assignments.forEach(bound -> markChangedColumns(bound, true, changedAnywhere));
        BitSet changedEarlier = new BitSet();
        for (BoundAssignment bound : assignments) {
            int offset = bound.target().offset();
            int end = offset + bound.target().use().table().getColumnCount();
            if (bound.readPositions().stream()
                    .anyMatch(position ->
                            (position >= offset && position < end ? changedEarlier : changedAnywhere).get(position))) {
                throw SqlException.unsupported(
                        "an UPDATE of a join in which a value reads a column that another assignment changes; use two statements");
            }
            markChangedColumns(bound, false, changedEarlier);
        }
    }

    private static void markChangedColumns(BoundAssignment bound, boolean includesTimestamps, BitSet positions) {
        TableLayout table = bound.target().use().table();
        for (int position = 0; position < table.getColumnCount(); position++) {
            Column column = table.getColumn(position);
            if (position == bound.assignment().position()
                    || column.isGenerated()
                    || (includesTimestamps && column.onUpdateCurrentTimestamp())) {
                positions.set(bound.target().offset() + position);
            }
        }
    }

    @Override
    public PlanNode getTree() {
        return rows.tree();
    }

    @Override
    public UpdateResult executeWrite(ExecutionContext context) {
        List<JoinedRows> targets = updates.stream()
                .map(update ->
                        new JoinedRows(update.target(), update.assignments(), update.foreignKeys(), ignore, context))
                .toList();
        JoinedRows.selectRows(rows, targets, context);
        int matchedCount = 0;
        int changedCount = 0;
        for (JoinedRows target : targets) {
            matchedCount += target.getRowCount();
            changedCount += target.updateRows();
        }
        return UpdatePlan.createResult(matchedCount, changedCount, context);
    }
}
