package io.quorate.sql.access;

import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.sql.expression.Comparison;
import io.quorate.sql.expression.Conversions;
import io.quorate.sql.expression.Expression;
import io.quorate.sql.function.ExpressionBinder;
import io.quorate.sql.syntax.Node;
import io.quorate.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives key conditions that a predicate implies. The predicate itself is still evaluated for every row. */
final class ConditionAnalyzer {
    private static final int MAX_CROSS_PRODUCT_SIZE = 64;
    private static final List<List<KeyCondition>> UNRESTRICTED = List.of(List.of());
    private static final Map<String, KeyCondition.Operator> OPERATORS = Map.of(
            "=",
            KeyCondition.Operator.EQUAL,
            "<=>",
            KeyCondition.Operator.NULL_SAFE_EQUAL,
            ">",
            KeyCondition.Operator.GREATER,
            ">=",
            KeyCondition.Operator.GREATER_OR_EQUAL,
            "<",
            KeyCondition.Operator.LESS,
            "<=",
            KeyCondition.Operator.LESS_OR_EQUAL);

    private final ExpressionBinder binder;
    private final TableDefinition table;

    ConditionAnalyzer(ExpressionBinder binder, TableDefinition table) {
        this.binder = binder;
        this.table = table;
    }

    /** Returns alternatives, each a conjunction, of which every matching row satisfies at least one. */
    List<List<KeyCondition>> listAlternatives(@Nullable Node predicate) {
        if (!(predicate instanceof Node.Call call)) {
            return UNRESTRICTED;
        }
        return switch (call.name()) {
            case "AND" ->
                call.arguments().stream()
                        .map(this::listAlternatives)
                        .reduce(UNRESTRICTED, ConditionAnalyzer::intersectAlternatives);
            case "OR" -> {
                List<List<KeyCondition>> union = call.arguments().stream()
                        .flatMap(operand -> listAlternatives(operand).stream())
                        .toList();
                yield union.contains(List.<KeyCondition>of()) ? UNRESTRICTED : union;
            }
            default -> List.of(listConditions(call));
        };
    }

    private static List<List<KeyCondition>> intersectAlternatives(
            List<List<KeyCondition>> left, List<List<KeyCondition>> right) {
        boolean tooManyAlternatives =
                Math.min(left.size(), right.size()) > 1 && (long) left.size() * right.size() > MAX_CROSS_PRODUCT_SIZE;
        if (tooManyAlternatives || left.getFirst().size() > MAX_CROSS_PRODUCT_SIZE) {
            return left;
        }
        return left.stream()
                .flatMap(first -> right.stream()
                        .map(second ->
                                Stream.concat(first.stream(), second.stream()).toList()))
                .toList();
    }

    private List<KeyCondition> listConditions(Node.Call call) {
        List<Node> operands = call.arguments();
        KeyCondition.Operator operator = OPERATORS.get(call.name());
        if (operator != null) {
            return operands.getFirst() instanceof Node.ColumnName
                    ? createCondition(call.name(), operator, operands)
                    : createCondition(call.name(), operator.swapOperands(), operands.reversed());
        }
        return switch (call.name()) {
            case "IN" -> createCondition(call.name(), KeyCondition.Operator.EQUAL, operands);
            case "ISNULL" ->
                createCondition(
                        call.name(),
                        KeyCondition.Operator.NULL_SAFE_EQUAL,
                        List.of(operands.getFirst(), Node.Literal.NULL));
            case "NOT" ->
                operands.getFirst() instanceof Node.Call test && test.name().equals("ISNULL")
                        ? createCondition(call.name(), KeyCondition.Operator.NOT_NULL, test.arguments())
                        : List.of();
            case "LIKE" ->
                operands.size() == 2 ? createCondition(call.name(), KeyCondition.Operator.LIKE, operands) : List.of();
            case "BETWEEN" ->
                createCondition(call.name(), KeyCondition.Operator.GREATER_OR_EQUAL, operands).stream()
                        .flatMap(bounds -> Stream.of(
                                new KeyCondition(
                                        bounds.position(),
                                        KeyCondition.Operator.GREATER_OR_EQUAL,
                                        bounds.values().subList(0, 1)),
                                new KeyCondition(
                                        bounds.position(),
                                        KeyCondition.Operator.LESS_OR_EQUAL,
                                        bounds.values().subList(1, 2))))
                        .toList();
            default -> List.of();
        };
    }

    /** Such a call has a side effect, but the same one in every evaluation, so MySQL also uses it as a key. */
    private static boolean assignsLiteralInsertId(Node node) {
        if (node instanceof Node.ScalarSubquery(Statement.Select query)) {
            return query.from() == null
                    && query.selection().where() == null
                    && query.selection().orderBy().isEmpty()
                    && query.groupBy().isEmpty()
                    && query.having() == null
                    && assignsLiteralInsertId(query.items().getFirst().expression());
        }
        return node instanceof Node.Call call
                && call.name().equals("LAST_INSERT_ID")
                && call.arguments().stream()
                        .anyMatch(argument -> argument instanceof Node.Literal || argument instanceof Node.Parameter);
    }

    /** Returns one condition on the first operand, or none if no index can answer it. */
    private List<KeyCondition> createCondition(
            String operation, KeyCondition.Operator operator, List<Node> operandNodes) {
        if (!(operandNodes.getFirst() instanceof Node.ColumnName name)) {
            return List.of();
        }
        List<Expression> operands = binder.bindAll(operandNodes);
        Expression column = operands.getFirst();
        if (column.getKind() == TypeKind.JSON
                || (operator == KeyCondition.Operator.LIKE && !column.getKind().isString())
                || (column.getKind().isEnumOrSet() && !operator.isEquality())) {
            return List.of();
        }
        List<Expression> values = new ArrayList<>();
        for (int index = 1; index < operands.size(); index++) {
            Expression value = operands.get(index);
            Comparison comparison = Comparison.of(operator.isEquality() ? List.of(column, value) : operands, operation);
            boolean hasOneValue = value.constant() || assignsLiteralInsertId(operandNodes.get(index));
            if (!hasOneValue || !comparison.matchesIndexOrder(column.type())) {
                return List.of();
            }
            // As in MySQL, a key has all digits of a string even if the predicate compares doubles.
            boolean isExactKey = comparison.domain() == Comparison.Domain.DOUBLE
                    && column.getKind().isExactNumeric()
                    && value.getKind().isString();
            values.add(isExactKey ? Conversions.toDecimal(value) : comparison.convertOperand(value));
        }
        return List.of(new KeyCondition(table.findColumnPosition(name.name()), operator, values));
    }
}
