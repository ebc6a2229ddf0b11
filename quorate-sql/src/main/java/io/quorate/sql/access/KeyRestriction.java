package io.quorate.sql.access;

import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.KeyPart;
import io.quorate.schema.value.Numbers;
import io.quorate.transaction.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides whether a predicate excludes a part of some index, as {@code sql_safe_updates} requires. It follows MySQL's
 * range optimizer rather than the access path, which ignores negations and accepts conditions that every row satisfies.
 */
public final class KeyRestriction {
    private static final List<KeyRange> ALL_KEYS =
            List.of(new KeyRange(new byte[0], KeyCodec.getPrefixEnd(new byte[0]), false));

    /** The conjunction of the inequalities of NOT IN, or the condition of NOT BETWEEN. */
    private static final String EXCLUSIONS = "EXCLUSIONS";

    /** Only the first values of a NOT IN list are examined. */
    private static final int MAX_NEGATED_VALUE_COUNT = 16;

    /** Returns sorted, disjoint ranges of an index that hold every row that satisfies a condition. */
    private interface Ranges {
        List<KeyRange> compute(int indexNumber, EvaluationContext context);
    }

    private final TableLayout table;
    private final List<Integer> indexNumbers;
    private final Ranges ranges;

    KeyRestriction(TableLayout table, List<Integer> indexNumbers, Node predicate, ScanBindings bindings) {
        this.table = table;
        this.indexNumbers = indexNumbers;
        ranges = bindCondition(predicate, bindings);
    }

    public boolean excludesKeys(EvaluationContext context) {
        return ranges.compute(TableLayout.PRIMARY, context).isEmpty()
                || indexNumbers.stream()
                        .anyMatch(
                                number -> !getPossibleKeys(number, true).isCoveredBy(ranges.compute(number, context)));
    }

    private Ranges bindCondition(Node condition, ScanBindings bindings) {
        Node node = expandNegation(condition);
        if (isRowComparisonWithoutRanges(node, table)) {
            return (_, _) -> ALL_KEYS;
        }
        if (node instanceof Node.Call list && list.name().equals(EXCLUSIONS)) {
            return bindExclusions(list.arguments(), bindings);
        }
        if (!(node instanceof Node.Call call
                && (call.name().equals("AND") || call.name().equals("OR")))) {
            return bindComparison(node, bindings);
        }
        List<Ranges> operands = call.arguments().stream()
                .map(operand -> bindCondition(operand, bindings))
                .toList();
        if (call.name().equals("OR")) {
            return (number, context) -> KeyRange.mergeRanges(operands.stream()
                    .flatMap(operand -> operand.compute(number, context).stream())
                    .collect(Collectors.toCollection(ArrayList::new)));
        }
        List<KeyCondition> equalities = listIntegerEqualities(call, new ConditionAnalyzer(bindings));
        return (number, context) -> areContradictory(equalities, context)
                ? List.of()
                : operands.stream()
                        .map(operand -> operand.compute(number, context))
                        .reduce(ALL_KEYS, KeyRange::intersectRanges);
    }

    private List<KeyCondition> listIntegerEqualities(Node.Call conjunction, ConditionAnalyzer analyzer) {
        return conjunction.splitOperands("AND").stream()
                .filter(operand ->
                        operand instanceof Node.Call call && call.name().equals("="))
                .flatMap(operand -> analyzer.listAlternatives(operand).getFirst().stream())
                .filter(equality ->
                        table.getColumn(equality.position()).type().kind().isInteger())
                .toList();
    }

    /** Returns whether one column must equal two integers, which MySQL detects also without an index. */
    private static boolean areContradictory(List<KeyCondition> equalities, EvaluationContext context) {
        Map<Integer, Long> valuesByPosition = new HashMap<>();
        for (KeyCondition equality : equalities) {
            if (equality.values().getFirst().evaluate(context) instanceof Long value
                    && !valuesByPosition
                            .computeIfAbsent(equality.position(), _ -> value)
                            .equals(value)) {
                return true;
            }
        }
        return false;
    }

    /** MySQL derives ranges only from an equality of rows, and from a list of rows whose first column is indexed. */
    static boolean isRowComparisonWithoutRanges(Node node, TableLayout table) {
        if (!(node instanceof Node.Call comparison && comparison.isRowComparison())) {
            return false;
        }
        if (comparison.arguments().getFirst() instanceof Node.Call list
                && list.name().equals("OR")
                && list.arguments().getFirst() instanceof Node.Call firstRow
                && firstRow.isRowComparison()) {
            return !(firstRow.splitOperands("AND").getFirst().getChildren().getFirst()
                            instanceof Node.ColumnName column)
                    || IntStream.range(0, table.getIndexCount())
                            .flatMap(number -> Arrays.stream(table.getColumnPositions(number)))
                            .noneMatch(
                                    position -> table.getColumn(position).name().equalsIgnoreCase(column.name()));
        }
        return !comparison.splitOperands("AND").stream()
                .allMatch(operand ->
                        operand instanceof Node.Call call && List.of("=", "<=>").contains(call.name()));
    }

    /** MySQL derives no ranges if one of {@code inequalities} excludes no value that the column can have. */
    private Ranges bindExclusions(List<Node> inequalities, ScanBindings bindings) {
        List<Ranges> operands = inequalities.stream()
                .map(operand -> bindCondition(operand, bindings))
                .toList();
        return (number, context) -> {
            List<List<KeyRange>> rangeLists = operands.stream()
                    .map(operand -> operand.compute(number, context))
                    .toList();
            return rangeLists.stream()
                            .anyMatch(list -> list.isEmpty()
                                    || getPossibleKeys(number, false).isCoveredBy(list))
                    ? ALL_KEYS
                    : rangeLists.stream().reduce(ALL_KEYS, KeyRange::intersectRanges);
        };
    }

    private Ranges bindComparison(Node node, ScanBindings bindings) {
        if (!node.containsNode(Node.ColumnName.class::isInstance)) {
            Expression value = bindings.getBinder().bindCondition(node);
            return (_, context) -> !value.constant() || value.isTrue(new Object[0], context) ? ALL_KEYS : List.of();
        }
        List<KeyCondition> conditions =
                new ConditionAnalyzer(bindings).listAlternatives(node).getFirst();
        if (node instanceof Node.Call call
                && call.name().equals("ISNULL")
                && !conditions.isEmpty()
                && !table.getColumn(conditions.getFirst().position()).nullable()) {
            return (_, _) -> List.of();
        }
        return (number, context) -> {
            if (conditions.stream().anyMatch(condition -> startsWithWildcard(condition, context))) {
                return ALL_KEYS;
            }
            List<KeyRange> found = new ArrayList<>();
            RangeTemplate.of(table, number, conditions).appendRanges(context, found, _ -> {});
            return KeyRange.mergeRanges(found);
        };
    }

    private static boolean startsWithWildcard(KeyCondition condition, EvaluationContext context) {
        Object pattern = condition.operator() == KeyCondition.Operator.LIKE
                ? condition.values().getFirst().evaluate(context)
                : null;
        String text = pattern == null ? "" : Conversions.decodeString(pattern);
        return text.startsWith("%") || text.startsWith("_");
    }

    /** Rewrites the outermost operator of a condition to ones that have ranges, if possible. */
    private Node expandNegation(Node node) {
        if (isNumericColumn(node)) {
            return expandNegation(Node.Call.of("<>", node, Node.Literal.of(0L)));
        }
        if (!(node instanceof Node.Call call)) {
            return node;
        }
        return switch (call.name()) {
            case "<>" -> Node.Call.of("OR", new Node.Call("<", call.arguments()), new Node.Call(">", call.arguments()));
            case "NOT" -> negateCondition(call.arguments().getFirst());
            default -> node;
        };
    }

    private Node negateCondition(Node node) {
        if (!(node instanceof Node.Call call)) {
            return isNumericColumn(node) ? Node.Call.of("=", node, Node.Literal.of(0L)) : Node.Call.of("NOT", node);
        }
        List<Node> operands = call.arguments();
        String negatedOperator = Node.Call.NEGATED_COMPARISONS.get(call.name());
        if (negatedOperator != null) {
            return expandNegation(new Node.Call(negatedOperator, operands));
        }
        return switch (call.name()) {
            case "NOT" -> expandNegation(operands.getFirst());
            case "AND", "OR" ->
                new Node.Call(
                        call.name().equals("AND") && !call.isRowComparison() ? "OR" : "AND",
                        operands.stream().map(this::negateCondition).toList());
            case "IN" ->
                new Node.Call(
                        EXCLUSIONS,
                        operands.stream()
                                .skip(1)
                                .limit(MAX_NEGATED_VALUE_COUNT)
                                .<Node>map(value -> Node.Call.of("<>", operands.getFirst(), value))
                                .toList());
            case "BETWEEN" ->
                Node.Call.of(
                        EXCLUSIONS,
                        Node.Call.of(
                                "OR",
                                Node.Call.of("<", operands.get(0), operands.get(1)),
                                Node.Call.of(">", operands.get(0), operands.get(2))));
            default -> Node.Call.of("NOT", node);
        };
    }

    private boolean isNumericColumn(Node node) {
        return node instanceof Node.ColumnName column
                && table.getColumn(table.getDefinition().findColumnPosition(column.name()))
                        .type()
                        .kind()
                        .isNumeric();
    }

    /** Returns the keys whose first part is a value that its column can have. */
    private KeyRange getPossibleKeys(int indexNumber, boolean includesNull) {
        KeyRange all = ALL_KEYS.getFirst();
        KeyPart part = table.getKeyCodec(indexNumber).getPart(0);
        boolean nullable = includesNull
                && table.getColumn(table.getColumnPositions(indexNumber)[0]).nullable();
        KeyRange keys = RangeTemplate.createHalfOpenRange(all.start(), part, null, true, nullable);
        ColumnType type = part.getType();
        if (!type.kind().isInteger()) {
            return keys;
        }
        keys = keys.intersectWith(RangeTemplate.createHalfOpenRange(
                all.start(), part, Numbers.fromUnsigned(type.getMaxUnsignedValue()), false, true));
        return nullable
                ? keys
                : keys.intersectWith(
                        RangeTemplate.createHalfOpenRange(all.start(), part, type.getMinUnscaledValue(), true, true));
    }
}
