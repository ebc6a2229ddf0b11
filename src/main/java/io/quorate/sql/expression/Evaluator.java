package io.quorate.sql.expression;

import org.jspecify.annotations.Nullable;

/** Computes a value from a row. Stateless, so that sessions can share a plan. */
@FunctionalInterface
public interface Evaluator {
    @Nullable
    Object evaluate(@Nullable Object[] row, EvaluationContext context);
}
