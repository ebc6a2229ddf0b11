package io.quorate.sql.plan;

import io.quorate.base.SqlException;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.ParameterBindings;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.StatementWalker;
import io.quorate.schema.ColumnType;
import io.quorate.sql.api.ResultColumn;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;

/** Refuses a result from 2^63 on that PREPARE may have described as signed, because Connector/J reads it as negative. */
final class UnsignedResultGuard {
    private UnsignedResultGuard() {}

    static QueryPlan guardResults(Statement.Select query, QueryPlan unguarded, PlanningContext planning) {
        ParameterBindings parameters = planning.binding().getParameters();
        QueryPlan plan = selectsNestedNull(query, parameters) ? widenUnsignedColumns(unguarded) : unguarded;
        if (!parameters.changesSignedness()) {
            return plan;
        }
        int[] positions = IntStream.range(0, plan.outputs().size())
                .filter(position -> !hasFixedType(query, plan, position))
                .toArray();
        Expression check = Expression.deriveFrom(List.of(), ColumnType.BIGINT, (row, _) -> {
            for (int position : positions) {
                if (row[position] instanceof BigInteger value && value.bitLength() == Long.SIZE) {
                    throw SqlException.unsupported(
                            "a result from 2^63 on that is computed from a choice between a string or NULL parameter and an unsigned value; CAST it to UNSIGNED");
                }
            }
            return Conversions.TRUE;
        });
        return new QueryPlan(plan.columns(), new PlanNode.Filter(plan.rows(), check), plan.outputs());
    }

    private static boolean selectsNestedNull(Statement.Select query, ParameterBindings parameters) {
        return StatementWalker.selectsNodeInTable(query.from(), parameters::isBoundAsNull)
                || query.items().stream()
                        .anyMatch(item -> item.expression()
                                .containsNode(node -> node instanceof Node.ScalarSubquery(Statement.Select subquery)
                                        && StatementWalker.selectsNode(subquery, parameters::isBoundAsNull)));
    }

    /** An integer parameter in place of the NULL makes such a column signed, so its highest bit must be 0. */
    private static QueryPlan widenUnsignedColumns(QueryPlan plan) {
        List<ResultColumn> columns = plan.columns().stream()
                .map(column -> column.origin() == null
                                && column.type().unsigned()
                                && column.type().kind().isInteger()
                                && !column.type().kind().isBitOrYear()
                        ? new ResultColumn(column.name(), ColumnType.BIGINT_UNSIGNED, column.nullable(), null)
                        : column)
                .toList();
        return new QueryPlan(columns, plan.rows(), plan.outputs());
    }

    private static boolean hasFixedType(Statement.Select query, QueryPlan plan, int position) {
        Expression output = plan.outputs().get(position);
        return (output.isTableColumn() && plan.columns().get(position).origin() != null)
                || (query.items().size() == plan.outputs().size()
                        && query.items().get(position).expression() instanceof Node.Cast);
    }
}
