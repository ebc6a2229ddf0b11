package io.quorate.sql.access;

import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Column;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.access.ConstantCondition.Result;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds conditions on columns that no row can satisfy. */
final class Contradictions {
    private static final Set<String> COMPARISONS =
            Set.of("=", "<=>", "<>", "<", "<=", ">", ">=", "BETWEEN", "IN", "ISNULL");

    /** A comparison of {@code column} with {@code values}, which have no columns. */
    private record ColumnTest(Node.Call call, Node.ColumnName column, List<Node> values) {}

    private Contradictions() {}

    static boolean isImpossibleNullTest(Node predicate, ExpressionBinder binder) {
        return predicate instanceof Node.Call call
                && call.name().equals("ISNULL")
                && call.arguments().getFirst() instanceof Node.ColumnName column
                && !binder.bindNode(column).nullable();
    }

    /** Returns the NOT NULL columns of {@code table} to whose names {@code predicate} applies IS NULL. */
    static List<Column> listNullTestedColumns(Node predicate, TableDefinition table) {
        List<Column> columns = new ArrayList<>();
        for (Node node : predicate.listNodes()) {
            if (node instanceof Node.Call call
                    && call.name().equals("ISNULL")
                    && call.arguments().getFirst() instanceof Node.ColumnName name) {
                int position = table.findColumnPosition(name.name());
                if (position >= 0 && !table.columns().get(position).nullable()) {
                    columns.add(table.columns().get(position));
                }
            }
        }
        return List.copyOf(columns);
    }

    /** Returns checks that are false if the value in an equality of an integer column fails another of {@code conjuncts}. */
    static List<ConstantCondition> listEqualityChecks(List<Node> conjuncts, ExpressionBinder binder) {
        List<ConstantCondition> checks = new ArrayList<>();
        for (List<ColumnTest> tests : groupByColumn(conjuncts).values()) {
            if (tests.size() > 1) {
                tests.stream()
                        .filter(test -> test.call.name().equals("=")
                                && getPosition(test, binder) >= 0
                                && comparesIntegerConstants(test, binder))
                        .findFirst()
                        .ifPresent(equality -> checks.add(createCheck(equality, tests, binder)));
            }
        }
        return checks;
    }

    private static Map<String, List<ColumnTest>> groupByColumn(List<Node> conjuncts) {
        Map<String, List<ColumnTest>> tests = new LinkedHashMap<>();
        for (Node conjunct : conjuncts) {
            if (conjunct instanceof Node.Call call && COMPARISONS.contains(call.name())) {
                List<Node> inputs = call.arguments().stream()
                        .filter(ConstantCondition::dependsOnRows)
                        .toList();
                if (inputs.size() == 1 && inputs.getFirst() instanceof Node.ColumnName column) {
                    List<Node> values = call.arguments().stream()
                            .filter(node -> !column.equals(node))
                            .toList();
                    tests.computeIfAbsent(column.name().toLowerCase(Locale.ROOT), _ -> new ArrayList<>())
                            .add(new ColumnTest(call, column, values));
                }
            }
        }
        return tests;
    }

    private static boolean comparesIntegerConstants(ColumnTest test, ExpressionBinder binder) {
        return isInteger(binder.bindNode(test.column))
                && binder.bindAll(test.values).stream().allMatch(value -> value.constant() && isInteger(value));
    }

    private static boolean isInteger(Expression operand) {
        return operand.getKind().isInteger() && !operand.getKind().isBitOrYear() && !operand.isNullLiteral();
    }

    private static int getPosition(ColumnTest test, ExpressionBinder binder) {
        return binder.bindNode(test.column).findRowPosition();
    }

    /** Only one integer satisfies {@code equality}, so the scan would evaluate {@code tests} with that value too. */
    private static ConstantCondition createCheck(ColumnTest equality, List<ColumnTest> tests, ExpressionBinder binder) {
        int position = getPosition(equality, binder);
        Expression value = binder.bindNode(equality.values.getFirst());
        List<Expression> conditions = tests.stream()
                .filter(test -> getPosition(test, binder) == position && comparesIntegerConstants(test, binder))
                .map(test -> binder.bindCondition(test.call))
                .toList();
        Expression isSatisfiable = value.withEvaluator((_, context) -> {
            @Nullable Object[] row = new @Nullable Object[position + 1];
            row[position] = value.evaluate(context);
            return Conversions.fromBoolean(!(row[position] instanceof Long)
                    || conditions.stream().allMatch(condition -> condition.isTrue(row, context)));
        });
        return (context, literalsOnly) ->
                !literalsOnly && ConstantCondition.evaluateOperand(isSatisfiable, context) == Result.FALSE
                        ? Result.FALSE
                        : Result.UNDECIDED;
    }
}
