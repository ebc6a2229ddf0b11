package io.quorate.sql.plan;

import io.quorate.base.SqlException;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds the window functions of one query. Their values follow all others in a row, the first call's last. */
final class Windows {

    private final List<Node.WindowCall> nodes = new ArrayList<>();
    private final List<WindowEvaluation.Call> calls = new ArrayList<>();

    private final boolean hasCalls;

    Windows(Statement.Select query) {
        hasCalls = Stream.concat(
                        query.items().stream().map(Statement.SelectItem::expression),
                        query.selection().orderBy().stream().map(Statement.OrderItem::expression))
                .anyMatch(Windows::containsCall);
    }

    /** Beside a window function, MySQL passes an aggregate through a temporary table, which rounds it. */
    Expression convertOperand(Node node, Expression operand) {
        return hasCalls && node instanceof Node.Aggregate ? Conversions.toDeclaredScale(operand) : operand;
    }

    /** MySQL also passes through it the other arguments of a function that has a window function in an argument. */
    List<Expression> convertArguments(Node.Call call, List<Expression> arguments) {
        if (!hasCalls || arguments.size() != call.arguments().size() || !containsCall(call)) {
            return arguments;
        }
        return IntStream.range(0, arguments.size())
                .mapToObj(index -> arguments.get(index).constant()
                                || containsCall(call.arguments().get(index))
                        ? arguments.get(index)
                        : Conversions.toDeclaredScale(arguments.get(index)))
                .toList();
    }

    private static boolean containsCall(Node node) {
        return node.containsNode(Node.WindowCall.class::isInstance);
    }

    boolean isEmpty() {
        return !hasCalls;
    }

    PlanNode applyTo(PlanNode input) {
        return isEmpty() ? input : new WindowEvaluation(input, List.copyOf(calls));
    }

    /** {@code binder} binds the operands, which can be aggregates of the query but not window functions. */
    Expression bindCall(Node.WindowCall node, ExpressionBinder binder) {
        binder.getBinding().recordComparisons(nodes.size());
        if (!nodes.contains(node)) {
            calls.add(planCall(node, binder));
            nodes.add(node);
        }
        int index = nodes.indexOf(node);
        WindowFunction function = calls.get(index).function();
        // The number of aggregates before these values is not known yet.
        return Expression.ofColumn(function.type(), function.nullable(), 0, function.coercibility())
                .withEvaluator((row, _) -> row[row.length - 1 - index]);
    }

    private WindowEvaluation.Call planCall(Node.WindowCall node, ExpressionBinder binder) {
        Window window = node.window();
        int previousVolatileCount = binder.getBinding().getVolatileCount();
        WindowFunction function = WindowFunction.bindCall(node, binder);
        if (binder.getBinding().getVolatileCount() != previousVolatileCount) {
            throw SqlException.unsupported("a function such as RAND() in an argument of a window function");
        }
        for (int index = 0; index < nodes.size(); index++) {
            Window other = nodes.get(index).window();
            if (other.partitionBy().equals(window.partitionBy())
                    && other.orderBy().equals(window.orderBy())) {
                return new WindowEvaluation.Call(node.name(), calls.get(index).order(), function);
            }
        }
        List<Statement.OrderItem> items = Stream.concat(
                        window.partitionBy().stream().map(key -> new Statement.OrderItem(key, false)),
                        window.orderBy().stream())
                .toList();
        Ordering ordering = new Ordering(
                items.stream().map(item -> bindKey(item.expression(), binder)).toList(), items);
        return new WindowEvaluation.Call(
                node.name(),
                new WindowEvaluation.Order(ordering, window.partitionBy().size()),
                function);
    }

    private static Expression bindKey(Node key, ExpressionBinder binder) {
        if (key instanceof Node.Literal literal && literal.type() == null && literal.value() instanceof Number) {
            throw SqlException.unsupported("a column position in a window, as in MySQL");
        }
        return Conversions.toOutput(binder.bindNode(key));
    }
}
