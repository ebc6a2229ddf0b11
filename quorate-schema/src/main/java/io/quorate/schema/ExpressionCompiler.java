package io.quorate.schema;

import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** Evaluates stored expressions outside any session. The SQL engine provides it as a service. Thread-safe. */
public interface ExpressionCompiler {
    ExpressionCompiler INSTANCE = ServiceLoader.load(
                    ExpressionCompiler.class, ExpressionCompiler.class.getClassLoader())
            .findFirst()
            .orElseThrow();

    /** Compiled expressions, whose outcome depends only on the row, in bounded memory and time. Not thread-safe. */
    interface RowEvaluator {
        /**
         * Assigns the generated columns of {@code values}, which is indexed by column position.
         *
         * @throws SqlException if a value cannot be computed or does not fit, or the row violates a constraint
         */
        void completeRow(@Nullable Object[] values);
    }

    RowEvaluator compileExpressions(TableDefinition table, RowExpressions expressions, ConversionVersion version);
}
