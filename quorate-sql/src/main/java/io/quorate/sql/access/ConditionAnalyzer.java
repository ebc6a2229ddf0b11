package io.quorate.sql.access;

import io.quorate.language.expression.Comparison;
import io.quorate.language.expression.Expression;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Temporals;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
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

    private final ScanBindings bindings;
    private final ExpressionBinder binder;

    ConditionAnalyzer(ScanBindings bindings) {
        this.bindings = bindings;
        binder = bindings.getBinder();
    }

    /** Returns alternatives, each a conjunction, of which every matching row satisfies at least one. */
    List<List<KeyCondition>> listAlternatives(@Nullable Node predicate) {
        if (predicate instanceof Node.InSubquery membership) {
            return analyzeMembership(membership);
        }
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
            default -> analyzeComparison(call);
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

    private List<List<KeyCondition>> analyzeComparison(Node.Call call) {
        List<Node> operands = call.arguments();
        KeyCondition.Operator operator = OPERATORS.get(call.name());
        if (operator != null) {
            return findPosition(operands.getFirst()) >= 0
                    ? createConditions(call.name(), operator, operands)
                    : createConditions(call.name(), operator.swapOperands(), operands.reversed());
        }
        return switch (call.name()) {
            case "IN" -> createConditions(call.name(), KeyCondition.Operator.EQUAL, operands);
            case "ISNULL" ->
                createConditions(
                        call.name(),
                        KeyCondition.Operator.NULL_SAFE_EQUAL,
                        List.of(operands.getFirst(), Node.Literal.NULL));
            case "NOT" ->
                operands.getFirst() instanceof Node.Call test && test.name().equals("ISNULL")
                        ? createConditions(call.name(), KeyCondition.Operator.NOT_NULL, test.arguments())
                        : UNRESTRICTED;
            case "LIKE" ->
                operands.size() == 2
                        ? createConditions(call.name(), KeyCondition.Operator.LIKE, operands)
                        : UNRESTRICTED;
            case "BETWEEN" -> createConditions(call.name(), KeyCondition.Operator.GREATER_OR_EQUAL, operands);
            default -> UNRESTRICTED;
        };
    }

    /** Returns the position of the column of the scanned table that {@code node} names, or -1. */
    private int findPosition(Node node) {
        return node instanceof Node.ColumnName ? binder.bindNode(node).findRowPosition() : -1;
    }

    private List<List<KeyCondition>> analyzeMembership(Node.InSubquery membership) {
        int position = findPosition(membership.operand());
        ScanBindings.Candidates candidates = position < 0 ? null : bindings.bindCandidates(membership);
        if (candidates == null) {
            return UNRESTRICTED;
        }
        Expression column = binder.bindNode(membership.operand());
        Expression candidate = candidates.values().toResultColumn(0);
        Comparison comparison = Comparison.of(List.of(column, candidate), "=");
        return comparison.matchesIndexOrder(column.type()) && !roundsColumn(comparison, column)
                ? List.of(List.of(new KeyCondition(
                        position,
                        KeyCondition.Operator.EQUAL,
                        List.of(convertKeyOperand(
                                comparison, column, candidate, candidate.getKind() == TypeKind.TIMESTAMP)),
                        candidates.values(),
                        candidates.estimatedCount(),
                        candidates.isUnion())))
                : UNRESTRICTED;
    }

    /**
     * The comparison uses local times, which are ambiguous in the hour that daylight saving repeats. If {@code keepsInstant}
     * and {@code operand} names an instant, that is the key. MySQL uses it for an equality with another TIMESTAMP, and for a
     * string with an offset in a list or in BETWEEN.
     */
    private static Expression convertKeyOperand(
            Comparison comparison, Expression column, Expression operand, boolean keepsInstant) {
        Expression converted = comparison.convertOperand(operand);
        if (!keepsInstant || column.getKind() != TypeKind.TIMESTAMP) {
            return converted;
        }
        return converted.withEvaluator((row, context) -> {
            Object value = converted.evaluate(row, context);
            Object original = context.getTimeZone().getRules().isFixedOffset() ? null : operand.evaluate(row, context);
            return original != null
                            && value instanceof LocalDateTime localTime
                            && Temporals.resolveZone(original, context.getTimeZone()) instanceof ZoneOffset offset
                    ? localTime.toInstant(offset)
                    : value;
        });
    }

    private static boolean roundsColumn(Comparison comparison, Expression column) {
        return comparison.domain() == Comparison.Domain.DOUBLE && WideColumnComparisons.isWide(column.type());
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

    /** Returns the alternatives for a comparison of the first operand, which restrict nothing if no index can answer it. */
    private List<List<KeyCondition>> createConditions(
            String operation, KeyCondition.Operator operator, List<Node> operandNodes) {
        int position = findPosition(operandNodes.getFirst());
        if (position < 0) {
            return UNRESTRICTED;
        }
        List<Expression> operands = binder.bindAll(operandNodes);
        Expression column = operands.getFirst();
        if (operands.stream().anyMatch(operand -> operand.getKind() == TypeKind.JSON)
                || (operator == KeyCondition.Operator.LIKE && !column.getKind().isString())
                || (column.getKind().isEnumOrSet() && !operator.isEquality())) {
            return UNRESTRICTED;
        }
        List<Expression> values = new ArrayList<>();
        boolean roundsColumn = false;
        for (int index = 1; index < operands.size(); index++) {
            Expression value = operands.get(index);
            Comparison comparison = Comparison.of(operator.isEquality() ? List.of(column, value) : operands, operation);
            boolean hasOneValue = value.constant()
                    || assignsLiteralInsertId(operandNodes.get(index))
                    || bindings.isInvariant(operandNodes.get(index));
            if (!hasOneValue || !comparison.matchesIndexOrder(column.type())) {
                return UNRESTRICTED;
            }
            roundsColumn |= roundsColumn(comparison, column);
            boolean keepsInstant = operandNodes.get(index) instanceof Node.ColumnName
                    ? operator.isEquality() && value.getKind() == TypeKind.TIMESTAMP
                    : operands.size() > 2 && value.constant() && value.getKind().isString();
            values.add(convertKeyOperand(comparison, column, value, keepsInstant));
        }

        if (operation.equals("BETWEEN")) {
            return List.of(createRange(position, values.getFirst(), values.getLast(), roundsColumn));
        }
        return roundsColumn
                ? createRoundedConditions(position, operator, values)
                : List.of(List.of(new KeyCondition(position, operator, values)));
    }

    /** Covers every value of the column whose double satisfies {@code operator} for one of {@code values}. */
    private static List<List<KeyCondition>> createRoundedConditions(
            int position, KeyCondition.Operator operator, List<Expression> values) {
        Expression first = values.getFirst();
        return switch (operator) {
            case EQUAL ->
                values.stream()
                        .map(value -> createRange(position, value, value, true))
                        .toList();
            case NULL_SAFE_EQUAL ->
                List.of(
                        createRange(position, first, first, true),
                        List.of(new KeyCondition(position, operator, values)));
            case GREATER_OR_EQUAL -> List.of(List.of(createBound(position, operator, first, Math::nextDown)));
            case LESS_OR_EQUAL -> List.of(List.of(createBound(position, operator, first, Math::nextUp)));
            default -> List.of(List.of(new KeyCondition(position, operator, values)));
        };
    }

    private static List<KeyCondition> createRange(
            int position, Expression lower, Expression upper, boolean roundsColumn) {
        return List.of(
                createBound(
                        position, KeyCondition.Operator.GREATER_OR_EQUAL, lower, roundsColumn ? Math::nextDown : null),
                createBound(position, KeyCondition.Operator.LESS_OR_EQUAL, upper, roundsColumn ? Math::nextUp : null));
    }

    /** {@code widening} moves a DOUBLE {@code bound} to the adjacent double outside the range. */
    private static KeyCondition createBound(
            int position, KeyCondition.Operator operator, Expression bound, @Nullable DoubleUnaryOperator widening) {
        Expression value = widening == null || bound.getKind() != TypeKind.DOUBLE
                ? bound
                : bound.mapValue(
                        bound.type(),
                        (number, _) -> Math.clamp(
                                widening.applyAsDouble((Double) number), -Double.MAX_VALUE, Double.MAX_VALUE));
        return new KeyCondition(position, operator, List.of(value));
    }
}
