package io.quorate.language.parse;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Parses the arguments of ranking and value functions, and the OVER and WINDOW clauses. */
record WindowParser(TokenCursor cursor) {
    /** The functions that need an OVER clause. */
    static final Set<String> FUNCTIONS = ReservedWords.splitWords(
            "ROW_NUMBER RANK DENSE_RANK PERCENT_RANK CUME_DIST NTILE LAG LEAD FIRST_VALUE LAST_VALUE NTH_VALUE");

    /** Reads the rest of a call of one of {@link #FUNCTIONS}, after its opening parenthesis. */
    Node readCall(String name) {
        ExpressionParser expressions = new ExpressionParser(cursor);
        List<Node> arguments = new ArrayList<>();
        switch (name) {
            case "NTILE" -> arguments.add(readCount());
            case "FIRST_VALUE", "LAST_VALUE" -> arguments.add(expressions.readExpression());
            case "NTH_VALUE" -> {
                arguments.add(expressions.readExpression());
                cursor.expectKeywords(",");
                arguments.add(readCount());
            }
            case "LAG", "LEAD" -> {
                arguments.add(expressions.readExpression());
                arguments.add(cursor.acceptKeywords(",") ? readCount() : Node.Literal.of(1L));
                arguments.add(requireNonNullElse(expressions.acceptClause(","), Node.Literal.NULL));
            }
            default -> {}
        }
        cursor.expectKeywords(")");
        if (cursor.peekToken(1).hasText("NULLS") || (name.equals("NTH_VALUE") && cursor.isNextAnyOf("FROM"))) {
            throw SqlException.unsupported("FROM, RESPECT NULLS and IGNORE NULLS before OVER");
        }
        return new Node.WindowCall(name, arguments, readOverClause());
    }

    Node readOverClause(Node.Aggregate call) {
        if (call.distinct() || call.name().equals("GROUP_CONCAT")) {
            throw SqlException.unsupported("DISTINCT or GROUP_CONCAT in a window function, as in MySQL");
        }
        return new Node.WindowCall(call.name(), call.arguments(), readOverClause());
    }

    /** Checks the syntax of an optional WINDOW clause, whose definitions their references read. */
    void skipDefinitions() {
        if (!cursor.acceptKeywords("WINDOW")) {
            return;
        }
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        do {
            if (!names.add(cursor.readIdentifier())) {
                throw SqlException.unsupported("two windows with one name");
            }
            cursor.expectKeywords("AS");
            var _ = readSpecification();
        } while (cursor.acceptKeywords(","));
    }

    private Node readCount() {
        Token token = cursor.peekToken(0);
        if (token.type() != TokenType.PARAMETER && !token.isInteger()) {
            throw SqlException.unsupported(
                    "a count of a window function that is neither an integer literal nor a parameter");
        }
        return cursor.readValue();
    }

    private Window readOverClause() {
        cursor.expectKeywords("OVER");
        return cursor.isNextAnyOf("(")
                ? readSpecification()
                : cursor.getDefinitions().readWindow(cursor.readIdentifier(), this::readSpecification);
    }

    private Window readSpecification() {
        cursor.expectKeywords("(");
        if (TokenCursor.isIdentifier(cursor.peekToken(0))) {
            throw SqlException.unsupported("a window that extends another one");
        }
        List<Node> partitionBy =
                cursor.acceptKeywords("PARTITION", "BY") ? new ExpressionParser(cursor).readExpressions() : List.of();
        List<Statement.OrderItem> orderBy = new QueryParser(cursor).readOrder();
        cursor.refuseAny("this window clause", "GROUPS", "ASC", "DESC");
        boolean countsRows = cursor.isNextAnyOf("ROWS");
        long startOffset = -Window.UNBOUNDED;
        long endOffset = 0;
        if (cursor.acceptAny("ROWS", "RANGE")) {
            boolean hasEnd = cursor.acceptKeywords("BETWEEN");
            startOffset = readBound(countsRows);
            if (hasEnd) {
                cursor.expectKeywords("AND");
                endOffset = readBound(countsRows);
            }
            if (startOffset > endOffset || startOffset == Window.UNBOUNDED || endOffset == -Window.UNBOUNDED) {
                throw SqlException.unsupported("a window frame that ends before it starts");
            }
            cursor.refuseAny("EXCLUDE in a window frame", "EXCLUDE");
        }
        cursor.expectKeywords(")");
        return new Window(partitionBy, orderBy, countsRows, startOffset, endOffset);
    }

    private long readBound(boolean countsRows) {
        if (cursor.acceptKeywords("CURRENT", "ROW")) {
            return 0;
        }
        long distance = Window.UNBOUNDED;
        if (!cursor.acceptKeywords("UNBOUNDED")) {
            if (!countsRows || !cursor.peekToken(0).isInteger()) {
                throw SqlException.unsupported("a window frame with an offset other than an integer literal of ROWS");
            }
            long count = cursor.readUnsignedInteger();
            distance = count < 0 ? Integer.MAX_VALUE : Math.min(count, Integer.MAX_VALUE);
        }
        return cursor.readKeyword("PRECEDING", "FOLLOWING").equals("PRECEDING") ? -distance : distance;
    }
}
