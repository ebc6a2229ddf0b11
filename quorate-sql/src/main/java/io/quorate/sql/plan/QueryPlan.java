package io.quorate.sql.plan;

import io.quorate.language.expression.Expression;
import io.quorate.sql.api.ResultColumn;
import java.util.List;

/** The plan of a SELECT. */
public record QueryPlan(List<ResultColumn> columns, PlanNode rows, List<Expression> outputs) implements Plan {
    @Override
    public PlanNode getTree() {
        return rows;
    }
}
