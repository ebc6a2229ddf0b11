package io.quorate.sql.plan;

import io.quorate.language.expression.Expression;
import io.quorate.sql.api.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The plan of a SELECT. */
public record QueryPlan(
        List<ResultColumn> columns, RowSource rows, List<Expression> outputs, Plan.@Nullable Access access)
        implements Plan {
    @Override
    public @Nullable Access getAccess() {
        return access;
    }
}
