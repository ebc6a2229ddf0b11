package io.quorate.sql.write;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.AssignmentConversion;
import io.quorate.language.expression.ClientText;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.function.ParameterDerivation;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ColumnType;
import io.quorate.schema.collation.Utf8;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.plan.Scope;
import io.quorate.transaction.TableLayout;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The assignment of an expression to a column; a null {@code source} stands for DEFAULT. */
record ColumnAssignment(int position, @Nullable Evaluator source) {
    static final String CLAUSE = "field list";

    /** Returns a binder for assigned values. If {@code scope} has a second copy of the {@code targets}, VALUES() refers to it. */
    static ExpressionBinder createBinder(Scope scope, Scope targets, TableLayout table) {
        return createBinder(scope, targets, table::getColumn);
    }

    /** {@code columns} returns the definition of the column at a position of {@code targets}. */
    static ExpressionBinder createBinder(Scope scope, Scope targets, IntFunction<Column> columns) {
        return scope.createBinder((node, binder) -> {
            if (!(node instanceof Node.Call call
                    && call.arguments().size() == 1
                    && call.arguments().getFirst() instanceof Node.ColumnName name)) {
                return scope.resolveNode(node, binder, CLAUSE);
            }
            int position = targets.getPosition(name, CLAUSE);
            if (call.name().equals("DEFAULT")) {
                return scope.bindColumn(position).withEvaluator(bindDefaultFunction(columns.apply(position)));
            }
            return scope.equals(targets)
                    ? binder.bindNode(Node.Literal.NULL)
                    : scope.bindColumn(position + targets.getColumnCount());
        });
    }

    /** Unlike the keyword DEFAULT, the function computes no default. */
    private static Evaluator bindDefaultFunction(Column column) {
        return switch (column.defaultValue()) {
            case ColumnDefault.Dropped _ -> throw RowEditor.createNoDefaultError(column);
            case ColumnDefault.None _ when !column.nullable() -> throw RowEditor.createNoDefaultError(column);
            case ColumnDefault.ConstantExpression _, ColumnDefault.Call _ ->
                throw new SqlException(
                        ErrorCode.DEFAULT_FUNCTION_OF_EXPRESSION,
                        "DEFAULT function cannot be used with the default value expression of column '%s'"
                                .formatted(column.name()));
            case ColumnDefault.CurrentTimestamp _ when column.nullable() -> (_, _) -> null;
            case ColumnDefault.CurrentTimestamp _ ->
                (_, _) -> {
                    throw SqlException.unsupported("the zero date 0000-00-00, which DEFAULT(%s) returns; use DEFAULT"
                            .formatted(column.name()));
                };
            default -> (_, context) -> RowEditor.getDefaultValue(column, context);
        };
    }

    /** Throws error 3105 if one of {@code assignments} gives a generated column a value other than DEFAULT. */
    static void checkTargets(TableLayout table, List<ColumnAssignment> assignments) {
        for (ColumnAssignment assignment : assignments) {
            if (assignment.source != null) {
                checkNotGenerated(table, assignment.position);
            }
        }
    }

    static void checkNotGenerated(TableLayout table, int position) {
        if (table.getColumn(position).isGenerated()) {
            throw new SqlException(
                    ErrorCode.GENERATED_COLUMN_ASSIGNED,
                    "The value specified for generated column '%s' in table '%s' is not allowed."
                            .formatted(
                                    table.getColumn(position).name(),
                                    table.getDefinition().name()));
        }
    }

    static List<ColumnAssignment> bindAll(
            List<Statement.Assignment> assignments, Scope targets, ExpressionBinder binder) {
        return assignments.stream()
                .map(assignment -> bindValue(
                        targets,
                        targets.getPosition((Node.ColumnName) assignment.target(), CLAUSE),
                        assignment.value(),
                        binder))
                .toList();
    }

    static ColumnAssignment bindValue(Scope targets, int position, Node value, ExpressionBinder binder) {
        ParameterDerivation.deriveFromColumn(value, targets.getColumn(position).type(), binder.getBinding());
        Evaluator source = switch (value) {
            case Node.Default _ -> null;
            case Node.Parameter(int index)
            when targets.bindColumn(position).getKind().isString() ->
                bindStringParameter(index, targets.bindColumn(position).type());
            // Coercion accepts any value, so the plan does not depend on the type of this parameter.
            case Node.Parameter(int index) -> (_, context) -> context.getParameter(index);
            default ->
                AssignmentConversion.convertStatementSource(
                                binder.bindNode(value),
                                targets.bindColumn(position).type())
                        .evaluator();
        };
        ResultColumn column = targets.getColumn(position);
        boolean isClientText =
                value instanceof Node.Parameter || (value instanceof Node.Literal literal && literal.type() == null);
        return new ColumnAssignment(
                position,
                source != null && isClientText
                        ? (row, context) -> ClientText.convertForColumn(
                                source.evaluate(row, context),
                                value instanceof Node.Parameter,
                                column.name(),
                                column.type(),
                                context)
                        : source);
    }

    /** MySQL stores a temporal parameter in a string column without its fraction. */
    private static @Nullable Object dropFractionalSeconds(@Nullable Object value) {
        return value instanceof LocalDateTime || value instanceof Duration
                ? Text.of(ValueFormat.format(value, 0, ZoneOffset.UTC))
                : value;
    }

    private static Evaluator bindStringParameter(int index, ColumnType columnType) {
        boolean isLatin1 = columnType.collation().getCharacterSet() == CharacterSet.LATIN1;
        return (_, context) -> {
            Object value = context.getParameter(index);
            // MySQL reads such a parameter in the connection's character set, but a literal in the column's.
            if (isLatin1 && value instanceof Binary(byte[] bytes) && !Utf8.isAscii(bytes, 0, bytes.length)) {
                throw SqlException.unsupported("a binary string with non-ASCII bytes in a latin1 column");
            }
            return dropFractionalSeconds(value);
        };
    }
}
