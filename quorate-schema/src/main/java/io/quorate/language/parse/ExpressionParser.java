package io.quorate.language.parse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Collation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses operators with MySQL's precedence. From the weakest: OR, XOR, AND, NOT, IS TRUE, comparisons and IS NULL, the
 * predicates IN, BETWEEN, LIKE and REGEXP, bit and arithmetic operators, prefix operators, and COLLATE.
 */
record ExpressionParser(TokenCursor cursor) {
    private static final Set<String> COMPARISON_OPERATORS = ReservedWords.splitWords("= <> != < <= > >= <=>");
    private static final int LOWEST_ARITHMETIC_PRECEDENCE = 1;

    Node readExpression() {
        return readSubtree(() -> readChain("OR", "||", this::readExclusiveOr));
    }

    List<Node> readExpressions() {
        return cursor.readList(this::readExpression);
    }

    /** Reads {@code keyword} and an expression, or returns null if {@code keyword} is not next. */
    @Nullable
    Node acceptClause(String keyword) {
        return cursor.acceptKeywords(keyword) ? readExpression() : null;
    }

    /** Reads an expression up to the next AND, XOR or OR. */
    Node readLogicalOperand() {
        return readSubtree(
                () -> cursor.acceptKeywords("NOT") ? createCall("NOT", readLogicalOperand()) : readTruthTest());
    }

    /** Reads an expression up to the next predicate, comparison or logical operator. */
    Node readArithmetic() {
        return readSubtree(() -> readOperators(LOWEST_ARITHMETIC_PRECEDENCE));
    }

    /** Makes one call of all operands, so that the length of the chain does not count as nesting. */
    private Node readChain(String keyword, String symbol, Supplier<Node> operandReader) {
        Node first = operandReader.get();
        if (!cursor.isNextAnyOf(keyword, symbol)) {
            return first;
        }
        List<Node> operands = new ArrayList<>(List.of(first));
        while (cursor.acceptAny(keyword, symbol)) {
            operands.add(readSubtree(operandReader));
        }
        return addLevel(new Node.Call(keyword, operands));
    }

    private Node readExclusiveOr() {
        Node left = readConjunction();
        while (cursor.acceptKeywords("XOR")) {
            left = createCall("XOR", left, readSubtree(this::readConjunction));
        }
        return left;
    }

    private Node readConjunction() {
        return readChain("AND", "&&", () -> cursor.isNextAnyOf("NOT") ? readLogicalOperand() : readTruthTest());
    }

    private Node readTruthTest() {
        Node operand = readComparisons();
        if (!cursor.acceptKeywords("IS")) {
            return operand;
        }
        boolean negated = cursor.acceptKeywords("NOT");
        String value = cursor.readKeyword("TRUE", "FALSE", "UNKNOWN");
        return negateIf(negated, createCall(value.equals("UNKNOWN") ? "ISNULL" : "IS " + value, operand));
    }

    private Node readComparisons() {
        Node left = readPredicate();
        while (true) {
            boolean negated = cursor.acceptKeywords("IS", "NOT", "NULL");
            if (negated || cursor.acceptKeywords("IS", "NULL")) {
                left = negateIf(negated, createCall("ISNULL", left));
            } else if (COMPARISON_OPERATORS.contains(cursor.peekToken(0).text())) {
                String operator = cursor.readToken().text().replace("!=", "<>");
                if (cursor.isNextAnyOf("ANY", "SOME", "ALL") && new QueryParser(cursor).isSubqueryAt(1)) {
                    left = readQuantifiedComparison(operator, left);
                } else {
                    left = addLevel(new RowComparisons(cursor)
                            .createComparison(operator, left, readSubtree(this::readPredicate)));
                }
            } else {
                return left;
            }
        }
    }

    /** {@code = ANY} is IN, and ALL is the negation of ANY with the negated operator. */
    private Node readQuantifiedComparison(String operator, Node operand) {
        boolean isAll = cursor.readToken().hasText("ALL");
        String anyOperator = isAll ? Node.Call.NEGATED_COMPARISONS.get(operator) : operator;
        if (anyOperator == null || anyOperator.equals("<=>")) {
            throw cursor.createSyntaxError(cursor.peekToken(0));
        }
        return negateIf(
                isAll,
                anyOperator.equals("=")
                        ? readMembership(operand)
                        : addLevel(new Node.AnySubquery(operand, anyOperator, new QueryParser(cursor).readSubquery())));
    }

    private Node readPredicate() {
        Node operand = readOperators(LOWEST_ARITHMETIC_PRECEDENCE);
        if (cursor.acceptKeywords("SOUNDS", "LIKE") || cursor.acceptKeywords("MEMBER")) {
            throw SqlException.unsupported("SOUNDS LIKE and MEMBER OF");
        }
        if (!cursor.isNextAnyOf("NOT", "IN", "BETWEEN", "LIKE", "REGEXP", "RLIKE")) {
            return operand;
        }
        boolean negated = cursor.acceptKeywords("NOT");
        return negateIf(
                negated,
                switch (cursor.readKeyword("IN", "BETWEEN", "LIKE", "REGEXP", "RLIKE")) {
                    case "IN" -> readMembership(operand);
                    case "BETWEEN" -> readBetween(operand);
                    case "LIKE" -> readLike(operand);
                    default -> createCall("REGEXP_LIKE", operand, readArithmetic());
                });
    }

    private Node readMembership(Node operand) {
        QueryParser queries = new QueryParser(cursor);
        return addLevel(
                queries.isSubqueryAt(0)
                        ? new RowComparisons(cursor).createMembership(operand, queries.readSubquery())
                        : new RowComparisons(cursor)
                                .createMembership(operand, cursor.readParenthesizedList(this::readExpression)));
    }

    private Node readBetween(Node operand) {
        Node lowerBound = readArithmetic();
        cursor.expectKeywords("AND");
        return createCall("BETWEEN", operand, lowerBound, readSubtree(this::readPredicate));
    }

    private Node readLike(Node operand) {
        Node pattern = readSubtree(this::readPrefixed);
        boolean hasDefaultEscape = !cursor.getMode().noBackslashEscapes();
        if (cursor.acceptKeywords("ESCAPE")) {
            Node escape = readSubtree(this::readPrefixed);
            if (!hasDefaultEscape && escape.equals(Node.Literal.ofText(""))) {
                cursor.deferError(new SqlException(ErrorCode.INVALID_ARGUMENTS, "Incorrect arguments to ESCAPE"));
            }
            return createCall("LIKE", operand, pattern, escape);
        }
        // A doubled backslash matches itself, in the comparison and in the index range that is derived from it.
        return createCall(
                "LIKE",
                operand,
                hasDefaultEscape
                        ? pattern
                        : createCall("REPLACE", pattern, Node.Literal.ofText("\\"), Node.Literal.ofText("\\\\")));
    }

    private Node readOperators(int minPrecedence) {
        Node left = readPrefixed();
        while (getPrecedence(cursor.peekToken(0).text()) >= minPrecedence) {
            String operator = cursor.readToken().text().replace("%", "MOD");
            left = (operator.equals("+") || operator.equals("-")) && cursor.isNextAnyOf("INTERVAL")
                    ? addLevel(Interval.readFrom(cursor).applyTo(left, operator.equals("+")))
                    : createCall(operator, left, readSubtree(() -> readOperators(getPrecedence(operator) + 1)));
        }
        return left;
    }

    /** Returns 0 if {@code operator} is not a binary arithmetic or bit operator. */
    private static int getPrecedence(String operator) {
        return switch (operator) {
            case "|" -> LOWEST_ARITHMETIC_PRECEDENCE;
            case "&" -> 2;
            case "<<", ">>" -> 3;
            case "+", "-" -> 4;
            case "*", "/", "%", "DIV", "MOD" -> 5;
            case "^" -> 6;
            default -> 0;
        };
    }

    private Node readPrefixed() {
        if (!cursor.isNextAnyOf("+", "-", "~", "!", "BINARY")) {
            return readCollated();
        }
        String operator = cursor.readToken().text();
        Node operand = readSubtree(this::readPrefixed);
        return switch (operator) {
            case "+" -> operand;
            case "-" -> createCall("UNARY -", operand);
            case "~" -> createCall("~", operand);
            case "!" -> createCall("NOT", operand);
            default -> addLevel(CastParser.createStringCast(operand, CastParser.NO_LENGTH, Collation.BINARY));
        };
    }

    private Node readCollated() {
        Node operand = new OperandParser(cursor, this).readOperand();
        while (cursor.acceptKeywords("COLLATE")) {
            operand = addLevel(new Node.Collate(operand, CollationNames.readCollation(cursor)));
        }
        return operand;
    }

    private Node negateIf(boolean negated, Node operand) {
        return negated ? createCall("NOT", operand) : operand;
    }

    private Node createCall(String name, Node... operands) {
        return addLevel(Node.Call.of(name, operands));
    }

    private Node addLevel(Node parent) {
        return cursor.getNesting().addLevel(parent);
    }

    private Node readSubtree(Supplier<Node> reader) {
        return cursor.getNesting().readSubtree(reader);
    }
}
