package io.quorate.sql.parse;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.sql.syntax.Node;
import java.util.List;
import java.util.stream.Stream;

/** Rewrites comparisons of row constructors to comparisons of their elements. */
final class RowComparisons {
    static final String ROW = "ROW";
    private static final int MAX_ROW_WIDTH = 64;

    private RowComparisons() {}

    static Node createMembership(Node operand, List<Node> candidates) {
        if (listElements(operand).size() > 1) {
            return new Node.Call(
                    "OR",
                    candidates.stream()
                            .map(candidate -> createComparison("=", operand, candidate))
                            .toList());
        }
        return candidates.size() == 1
                ? createComparison("=", operand, candidates.getFirst())
                : new Node.Call(
                        "IN",
                        Stream.concat(Stream.of(operand), candidates.stream()).toList());
    }

    static Node createComparison(String operator, Node left, Node right) {
        List<Node> leftElements = listElements(left);
        List<Node> rightElements = listElements(right);
        if (leftElements.size() != rightElements.size()) {
            throw new SqlException(
                    ErrorCode.OPERAND_COLUMN_COUNT, "Operand should contain " + leftElements.size() + " column(s)");
        }
        if (leftElements.size() > MAX_ROW_WIDTH) {
            throw SqlException.unsupported("row constructors with more than " + MAX_ROW_WIDTH + " values");
        }
        Node result = Node.Call.of(operator, leftElements.getLast(), rightElements.getLast());
        for (int i = leftElements.size() - 2; i >= 0; i--) {
            result = prependElement(operator, leftElements.get(i), rightElements.get(i), result);
        }
        return result;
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
        if (!(node instanceof Node.Call row && row.name().equals(ROW))) {
            return List.of(node);
        }
        // The rewrite repeats elements, so nested rewrites would grow exponentially.
        if (row.containsNode(
                element -> element instanceof Node.Call call && call.name().equals("OR"))) {
            throw SqlException.unsupported("OR and row comparisons inside a row constructor");
        }
        return row.arguments();
    }
}
