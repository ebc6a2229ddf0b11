package io.quorate.language.stored;

import io.quorate.base.ErrorCode;
import io.quorate.base.RowMemory;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.schema.Column;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.ExpressionCompiler;
import io.quorate.schema.RowExpressions;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.value.Coercion;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** Evaluates stored expressions for migrations, with the same outcome for a row on every node and thread. */
public final class BoundedExpressionCompiler implements ExpressionCompiler {
    private static final class BoundedEvaluator implements RowEvaluator {
        private final List<Column> columns;
        private final TableExpressions expressions;
        private final ConversionVersion version;
        private BoundedContext reusedContext;

        BoundedEvaluator(TableDefinition table, RowExpressions selected, ConversionVersion version) {
            this.version = version;
            reusedContext = BoundedContext.createReusable(version);
            columns = table.columns();
            expressions = new TableExpressions(table, selected);
        }

        @Override
        public void completeRow(@Nullable Object[] values) {
            long operandBytes = MemoryAccount.estimateRowBytes(values);
            try {
                evaluateRow(values, operandBytes, reusedContext);
            } catch (SqlException e) {
                if (e.getCode() != ErrorCode.OUT_OF_RESOURCES) {
                    throw e;
                }
                // Earlier rows can be the cause, and they differ among nodes.
                reusedContext = BoundedContext.createReusable(version);
                evaluateRow(values, operandBytes, BoundedContext.createSingleUse(version));
            }
        }

        private void evaluateRow(@Nullable Object[] values, long operandBytes, BoundedContext context) {
            context.startRow(operandBytes);
            StatementMemory memory = context.getStatementMemory();
            long mark = memory.openScope();
            try {
                expressions.computeColumns(values, null, context, (value, position) -> {
                    memory.addScopeBytes(MemoryAccount.getStringLength(value));
                    return Coercion.coerce(value, columns.get(position), context.getTimeZone(), 0);
                });
                SqlException violation = expressions.findViolation(values, context);
                if (violation != null) {
                    throw violation;
                }
            } catch (RowMemory.RefusedException | CancellationException e) {
                // As an error of the row, these would make the outcome differ among nodes.
                throw e;
            } catch (RuntimeException e) {
                // A defect in a function must stop the migration, and not the apply thread of every node.
                throw e instanceof SqlException
                        ? e
                        : new SqlException(ErrorCode.INTERNAL_ERROR, "cannot evaluate a stored expression: " + e, e);
            } finally {
                memory.closeScope(mark);
            }
        }
    }

    @Override
    public RowEvaluator compileExpressions(
            TableDefinition table, RowExpressions expressions, ConversionVersion version) {
        return new BoundedEvaluator(table, expressions, version);
    }
}
