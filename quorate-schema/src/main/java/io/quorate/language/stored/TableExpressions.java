package io.quorate.language.stored;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.AssignmentConversion;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.Types;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.parse.StatementParser;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Column;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.RowExpressions;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The bound generated columns and enforced CHECK constraints of one layout of a table. Thread-safe. */
public final class TableExpressions {
    /** Converts a computed value to the type of the column at {@code position}. */
    @FunctionalInterface
    public interface ColumnCoercion {
        @Nullable
        Object coerceValue(@Nullable Object value, int position);
    }

    private record GeneratedColumn(
            int position, BitSet operandPositions, Expression value, ConversionVersion version) {}

    private record Check(String name, Expression condition, ConversionVersion version) {}

    /** MySQL reports an error in a condition as a violation. These errors say nothing about the row. */
    private static final Set<ErrorCode> UNDECIDED_ERRORS = EnumSet.of(
            ErrorCode.NOT_SUPPORTED,
            ErrorCode.OUT_OF_RESOURCES,
            ErrorCode.OUT_OF_SORT_MEMORY,
            ErrorCode.TRANSACTION_TOO_LARGE,
            ErrorCode.QUERY_INTERRUPTED,
            ErrorCode.QUERY_TIMEOUT,
            ErrorCode.PATTERN_MATCH_TIMEOUT);

    /** Its keys are compared by identity, and an entry ends with its catalog version. */
    private static final Cache<TableDefinition, TableExpressions> CACHE =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private final List<GeneratedColumn> generatedColumns;
    private final List<Check> checks;

    TableExpressions(TableDefinition table, RowExpressions expressions) {
        generatedColumns = expressions.generatedColumns().stream()
                .map(column -> bindColumn(column, table))
                .toList();
        checks = expressions.checks().stream()
                .map(check -> new Check(
                        check.name(),
                        bindExpression(check.condition(), table),
                        check.condition().version()))
                .toList();
    }

    /** Returns the expressions that every write to {@code table} evaluates, or null if it has none. */
    public static @Nullable TableExpressions findFor(TableDefinition table) {
        RowExpressions expressions = RowExpressions.of(table);
        return expressions.isEmpty() ? null : CACHE.get(table, _ -> new TableExpressions(table, expressions));
    }

    private static GeneratedColumn bindColumn(Column column, TableDefinition table) {
        StoredExpression expression = column.findExpression().orElseThrow();
        BitSet operandPositions = new BitSet();
        expression.columnIds().forEach(id -> operandPositions.set(table.findColumnPositionById(id)));
        Expression source = bindExpression(expression, table);
        Expression value = expression.version().isAtLeast(ConversionVersion.V4)
                ? AssignmentConversion.convertStatementSource(source, column.type())
                : AssignmentConversion.convertSource(source, column.type());
        TypeKind kind = column.type().kind();
        boolean parsesDate = kind.isTemporal() && kind != TypeKind.TIME && Types.isStringLike(value.type());
        return new GeneratedColumn(
                table.findColumnPositionById(column.id()),
                operandPositions,
                parsesDate ? value.mapValue(value.type(), TableExpressions::checkDateOperand) : value,
                expression.version());
    }

    private static Object checkDateOperand(Object string, EvaluationContext context) {
        context.checkDateOperand(string);
        return string;
    }

    private static Expression bindExpression(StoredExpression expression, TableDefinition table) {
        return bindSyntax(StatementParser.parseExpression(expression.text()), table, expression.version(), true);
    }

    /** Binds a new expression that refers only to columns of {@code table}. */
    static Expression bindSyntax(Node syntax, TableDefinition table, ConversionVersion version) {
        return bindSyntax(syntax, table, version, false);
    }

    private static Expression bindSyntax(
            Node syntax, TableDefinition table, ConversionVersion version, boolean isAccepted) {
        ExpressionBinder.Resolver resolver = (node, _) -> {
            int position = table.findColumnPosition(((Node.ColumnName) node).name());
            Column column = table.columns().get(position);
            return Expression.ofColumn(column.type(), column.nullable(), position);
        };
        Binding binding = new Binding(
                BoundedContext.createSingleUse(version), !version.isAtLeast(ConversionVersion.V3), isAccepted);
        return version.callInScope(() -> new ExpressionBinder(binding, Set.of(), resolver).bindNode(syntax));
    }

    /**
     * Assigns the generated columns of {@code row}.
     *
     * @param assignedPositions null for a new row; otherwise only the columns at these positions, and those that depend
     *     on them, are computed and added to the set
     */
    public void computeColumns(
            @Nullable Object[] row,
            @Nullable BitSet assignedPositions,
            EvaluationContext statement,
            ColumnCoercion coercion) {
        EvaluationContext context = new WriteContext(statement);
        for (GeneratedColumn column : generatedColumns) {
            if (assignedPositions != null && assignedPositions.intersects(column.operandPositions)) {
                assignedPositions.set(column.position);
            }
            if (assignedPositions == null || assignedPositions.get(column.position)) {
                row[column.position] = column.version.<@Nullable Object>callInScope(
                        () -> coercion.coerceValue(column.value.evaluate(row, context), column.position));
            }
        }
    }

    /** Returns error 3819 for the first constraint that {@code row} violates, or null. */
    public @Nullable SqlException findViolation(@Nullable Object[] row, EvaluationContext statement) {
        EvaluationContext context = new WriteContext(statement);
        for (Check check : checks) {
            try {
                Object result =
                        check.version.<@Nullable Object>callInScope(() -> check.condition.evaluate(row, context));
                if (result != null && !Conversions.isNonZero(result)) {
                    return createViolation(check, null);
                }
            } catch (SqlException e) {
                if (UNDECIDED_ERRORS.contains(e.getCode())) {
                    throw e;
                }
                return createViolation(check, e);
            }
        }
        return null;
    }

    private static SqlException createViolation(Check check, @Nullable SqlException cause) {
        return new SqlException(
                ErrorCode.CHECK_VIOLATED,
                "Check constraint '%s' is violated.%s"
                        .formatted(check.name, cause == null ? "" : " " + cause.getMessage()),
                cause);
    }
}
