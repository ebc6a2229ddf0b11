package io.quorate.language.parse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Rewrites comparisons of row constructors to comparisons of their elements. */
record RowComparisons(TokenCursor cursor) {
    static final String ROW = "ROW";
    private static final int MAX_ROW_WIDTH = 64;

    private static boolean isRowSubquery(Node node) {
        return node instanceof Node.ScalarSubquery subquery
                && subquery.query().items().size() > 1;
    }

    private static boolean isRow(Node node) {
        return node instanceof Node.Call call && call.name().equals(ROW);
    }

    Node createMembership(Node operand, Statement.Select query) {
        if (isRow(operand) || isRowSubquery(operand)) {
            throw createSubqueryError();
        }
        return new Node.InSubquery(operand, query);
    }

    Node createMembership(Node operand, List<Node> candidates) {
        if (isRow(operand)) {
            List<Node> elements = listElements(operand);
            List<Node> equalities = candidates.stream()
                    .map(candidate -> compareElements("=", elements, listElements(candidate)))
                    .toList();
            return equalities.size() == 1
                    ? equalities.getFirst()
                    : Node.Call.ofRowComparison(new Node.Call("OR", equalities));
        }
        return candidates.size() == 1
                ? createComparison("=", operand, candidates.getFirst())
                : new Node.Call(
                        "IN",
                        Stream.concat(Stream.of(operand), candidates.stream()).toList());
    }

    Node createComparison(String operator, Node left, Node right) {
        return compareElements(operator, listElements(left), listElements(right));
    }

    private static SqlException createSubqueryError() {
        return SqlException.unsupported("comparing a row with a subquery");
    }

    private Node compareElements(String operator, List<Node> leftElements, List<Node> rightElements) {
        if (Stream.concat(leftElements.stream(), rightElements.stream()).anyMatch(RowComparisons::isRowSubquery)) {
            throw createSubqueryError();
        }
        if (leftElements.size() != rightElements.size()) {
            if (leftElements.getFirst() instanceof Node.ScalarSubquery
                    || rightElements.getFirst() instanceof Node.ScalarSubquery) {
                throw createSubqueryError();
            }
            cursor.deferError(new SqlException(
                    ErrorCode.OPERAND_COLUMN_COUNT, "Operand should contain " + leftElements.size() + " column(s)"));
            return Node.Literal.NULL;
        }
        if (leftElements.size() > MAX_ROW_WIDTH) {
            throw SqlException.unsupported("row constructors with more than " + MAX_ROW_WIDTH + " values");
        }
        Node result = Node.Call.of(operator, leftElements.getLast(), rightElements.getLast());
        for (int i = leftElements.size() - 2; i >= 0; i--) {
            result = prependElement(operator, leftElements.get(i), rightElements.get(i), result);
        }
        return leftElements.size() == 1 ? result : Node.Call.ofRowComparison(result);
    }

    private static Node prependElement(String operator, Node left, Node right, Node remainder) {
        return switch (operator) {
            case "=", "<=>" -> Node.Call.of("AND", Node.Call.of(operator, left, right), remainder);
            case "<>" -> Node.Call.of("OR", Node.Call.of(operator, left, right), remainder);
            default ->
                Node.Call.of(
                        "OR",
                        Node.Call.of(operator.substring(0, 1), left, right),
                        Node.Call.of("AND", Node.Call.of("=", left, right), remainder));
        };
    }

    private static List<Node> listElements(Node node) {
        if (!isRow(node)) {
            return List.of(node);
        }
        // The rewrite repeats elements and adds a level for each, so nested rewrites would grow without bound.
        Predicate<Node> mayBeRewritten = element -> element instanceof Node.Call call
                ? List.of("OR", "AND", ROW).contains(call.name())
                : element instanceof Node.ScalarSubquery
                        || element instanceof Node.Exists
                        || element instanceof Node.InSubquery;
        if (node.getChildren().stream().anyMatch(element -> element.containsNode(mayBeRewritten))) {
            throw SqlException.unsupported("AND, OR, rows and subqueries inside a row constructor");
        }
        return node.getChildren();
    }
}
