package io.quorate.language.stored;

import io.quorate.base.SqlException;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.runtime.StatementMemory;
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
