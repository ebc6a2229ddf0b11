package io.quorate.sql.stored;

import io.quorate.schema.SqlException;
import io.quorate.sql.expression.EvaluationContext;
import io.quorate.sql.expression.Evaluator;
import io.quorate.sql.runtime.StatementMemory;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Evaluates stored expressions for a {@code statement}, which accounts for them and decides whether a warning is an error. */
record WriteContext(EvaluationContext statement) implements SessionlessContext {
    @Override
    public boolean usesVersion2Results() {
        return statement.usesVersion2Results() || SessionlessContext.super.usesVersion2Results();
    }

    @Override
    public void addWarning(SqlException condition) {
        statement.addWarning(condition);
    }

    @Override
    public void reportInvalidData(SqlException condition) {
        statement.reportInvalidData(condition);
    }

    @Override
    public Map<Evaluator, @Nullable Object> getConstantCache() {
        return statement.getConstantCache();
    }

    @Override
    public void recordWork(int units) {
        statement.recordWork(units);
    }

    @Override
    public void recordEvaluations(int count) {
        statement.recordEvaluations(count);
    }

    @Override
    public StatementMemory getStatementMemory() {
        return statement.getStatementMemory();
    }
}
