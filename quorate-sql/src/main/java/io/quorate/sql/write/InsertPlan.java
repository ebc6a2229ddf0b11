package io.quorate.sql.write;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.AssignmentConversion;
import io.quorate.language.expression.Expression;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.function.ParameterDerivation;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.sql.plan.PlanNode;
import io.quorate.sql.plan.PlanningContext;
import io.quorate.sql.plan.QueryPlan;
import io.quorate.sql.plan.QueryPlanner;
import io.quorate.sql.plan.Scope;
import io.quorate.sql.plan.TableUse;
import io.quorate.transaction.RowLocker;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The plan of an INSERT or a REPLACE.
 *
 * @param positions the columns that each row of values assigns
 * @param query the source of the rows of INSERT ... SELECT
 */
public record InsertPlan(
        TableUse target,
        int[] positions,
        int[] omittedPositions,
        List<List<ColumnAssignment>> rows,
        @Nullable QueryPlan query,
        List<ColumnAssignment> onDuplicate,
        boolean ignore,
        boolean replace,
        ForeignKeyPlan foreignKeys)
        implements WritePlan {
    public InsertPlan {
        rows.forEach(assignments -> ColumnAssignment.checkTargets(target.table(), assignments));
        ColumnAssignment.checkTargets(target.table(), onDuplicate);
    }

    TableLayout table() {
        return target.table();
    }

    public static InsertPlan of(Statement.Insert statement, PlanningContext planning) {
        TableUse target = planning.useTable(statement.table());
        TableLayout table = target.table();
        List<Scope.Entry> columns =
                Scope.listEntries(table.getDefinition(), statement.table().alias());
        Scope scope = new Scope(planning, columns, null);
        int[] positions = resolvePositions(statement, table, scope);
        int[] omittedPositions = IntStream.range(0, table.getDeclaredColumnCount())
                .filter(column -> Arrays.stream(positions).noneMatch(position -> position == column))
                .toArray();
        ExpressionBinder binder = ColumnAssignment.createBinder(scope, scope, table);
        List<List<ColumnAssignment>> rows = new ArrayList<>();
        for (List<Node> values : statement.rows()) {
            checkValueCount(values.size(), positions.length, rows.size());
            rows.add(IntStream.range(0, positions.length)
                    .mapToObj(index -> ColumnAssignment.bindValue(scope, positions[index], values.get(index), binder))
                    .toList());
        }
        QueryPlan query =
                statement.query() == null ? null : planQuery(statement.query(), planning, table, scope, positions);
        // Only the query ends before the first write.
        int firstUseIndex = query == null ? 0 : planning.tables().getUseCount();
        List<ColumnAssignment> onDuplicate = bindOnDuplicate(statement, planning, table, columns, omittedPositions);
        if (planning.tables().checkReadsOfTarget(target, firstUseIndex) && rows.size() != 1) {
            throw SqlException.unsupported("a subquery of the target table in an INSERT of several rows");
        }
        return new InsertPlan(
                target,
                positions,
                omittedPositions,
                rows,
                query,
                onDuplicate,
                statement.ignore(),
                statement.replace(),
                new ForeignKeyPlan(
                        target, new ForeignKeyPlan.Writes(true, statement.replace(), onDuplicate), planning));
    }

    private static QueryPlan planQuery(
            Statement.Select query, PlanningContext planning, TableLayout table, Scope targets, int[] positions) {
        deriveParameterTypes(query, planning, targets, positions);
        QueryPlan plan = QueryPlanner.planInsertSource(query, planning);
        checkValueCount(plan.outputs().size(), positions.length, 0);
        boolean mayUseTemporaryTable = query.distinct()
                || !query.groupBy().isEmpty()
                || !query.selection().orderBy().isEmpty()
                || (query.from() instanceof TableSource.Named source
                        && source.name().equals(table.getDefinition().name()));
        List<Expression> values = IntStream.range(0, positions.length)
                .mapToObj(index -> AssignmentConversion.convertOutput(
                        plan.outputs().get(index),
                        index,
                        targets.bindColumn(positions[index]).type(),
                        mayUseTemporaryTable))
                .toList();
        return new QueryPlan(plan.columns(), new PlanNode.Project(plan.rows(), values), values);
    }

    /** The items before the first {@code *} align with the first {@code positions}, and those after the last with the last. */
    private static void deriveParameterTypes(
            Statement.Select query, PlanningContext planning, Scope targets, int[] positions) {
        int itemCount = query.items().size();
        int offset = 0;
        for (int index = 0; index < itemCount && itemCount <= positions.length; index++) {
            Node item = query.items().get(index).expression();
            offset = item instanceof Node.AllColumns ? positions.length - itemCount : offset;
            ParameterDerivation.deriveFromColumn(
                    item, targets.getColumn(positions[index + offset]).type(), planning.binding());
        }
    }

    private static List<ColumnAssignment> bindOnDuplicate(
            Statement.Insert statement,
            PlanningContext planning,
            TableLayout table,
            List<Scope.Entry> columns,
            int[] omittedPositions) {
        // VALUES() reaches every column of the inserted row, but a row alias only those of the column list.
        Stream<Scope.Entry> insertedRow = IntStream.range(0, columns.size()).mapToObj(position -> {
            boolean isListed = statement.columns().isEmpty() || Arrays.binarySearch(omittedPositions, position) < 0;
            String alias = isListed ? statement.rowAlias() : null;
            return new Scope.Entry(
                    null, requireNonNullElse(alias, ""), columns.get(position).column(), alias == null);
        });
        Scope sources =
                new Scope(planning, Stream.concat(columns.stream(), insertedRow).toList(), null);
        Scope targets = new Scope(planning, columns, null);
        if (statement.query() != null && !statement.onDuplicate().isEmpty()) {
            Scope both = new Scope(
                    planning,
                    Stream.concat(
                                    columns.stream(),
                                    QueryPlanner.listExposedColumns(statement.query(), planning).stream())
                            .toList(),
                    null);
            statement.onDuplicate().forEach(assignment -> checkUnambiguous(assignment.value(), both));
        }
        try {
            return ColumnAssignment.bindAll(
                    statement.onDuplicate(), targets, ColumnAssignment.createBinder(sources, targets, table));
        } catch (SqlException e) {
            throw statement.query() != null && e.getCode() == ErrorCode.UNKNOWN_COLUMN
                    ? SqlException.unsupported("columns of other tables in ON DUPLICATE KEY UPDATE; use VALUES()")
                    : e;
        }
    }

    /** Throws error 1052 if a name outside VALUES() matches several columns of {@code scope}. */
    private static void checkUnambiguous(Node node, Scope scope) {
        if (node instanceof Node.ColumnName) {
            var _ = scope.findPosition(node);
        } else if (!(node instanceof Node.Call call && call.name().equals("VALUES"))) {
            node.getChildren().forEach(child -> checkUnambiguous(child, scope));
        }
    }

    private static int[] resolvePositions(Statement.Insert statement, TableLayout table, Scope scope) {
        if (statement.columns().isEmpty()) {
            boolean hasNoValues =
                    statement.query() == null && statement.rows().getFirst().isEmpty();
            return IntStream.range(0, hasNoValues ? 0 : table.getDeclaredColumnCount())
                    .toArray();
        }
        Set<Integer> positions = new LinkedHashSet<>();
        for (Node.ColumnName column : statement.columns()) {
            if (!positions.add(scope.getPosition(column, ColumnAssignment.CLAUSE))) {
                throw new SqlException(
                        ErrorCode.COLUMN_SPECIFIED_TWICE, "Column '" + column.name() + "' specified twice");
            }
        }
        return positions.stream().mapToInt(Integer::intValue).toArray();
    }

    private static void checkValueCount(int valueCount, int columnCount, int rowIndex) {
        if (valueCount != columnCount) {
            throw new SqlException(
                    ErrorCode.VALUE_COUNT_MISMATCH, "Column count doesn't match value count at row " + (rowIndex + 1));
        }
    }

    @Override
    public @Nullable PlanNode getTree() {
        return query == null ? null : query.rows();
    }

    @Override
    public UpdateResult executeWrite(ExecutionContext context) {
        TableLayout table = target.table();
        TableWrites writes = context.getWrites(target);
        // The query ends before the first write, so it never reads an inserted row.
        List<@Nullable Object[]> valueRows =
                query == null ? context.getAdditionalRows() : query.rows().collectRows(context, Long.MAX_VALUE);
        context.validateReads();
        if (query != null || !valueRows.isEmpty()) {
            for (int position : positions) {
                ColumnAssignment.checkNotGenerated(table, position);
            }
        }
        int rowCount = rows.size();
        for (@Nullable Object[] values : valueRows) {
            checkValueCount(values.length, positions.length, rowCount++);
        }
        // Moving to a worker before the first row leaves no gap in the AUTO_INCREMENT values.
        context.recordWork(rowCount * table.getIndexCount() * RowLocker.LOOKUP_WORK);
        return new Insertion(this, writes, context, rowCount).insertRows(valueRows);
    }
}
