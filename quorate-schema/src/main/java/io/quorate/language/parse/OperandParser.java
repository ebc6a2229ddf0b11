package io.quorate.language.parse;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.schema.TypeKind;
import java.util.ArrayList;
import java.util.List;

/** Parses the operands of operators: literals, variables, columns, calls, CASE and whatever is in parentheses. */
record OperandParser(TokenCursor cursor, ExpressionParser expressions) {

    /** Reads {@code [[database.]table.]column}. */
    static Node.ColumnName readColumn(TokenCursor cursor) {
        Node.ColumnName column = new Node.ColumnName(null, null, cursor.readIdentifier());
        while (column.database() == null && cursor.acceptKeywords(".")) {
            String database = column.table();
            String table = column.name();
            column = new Node.ColumnName(database, table, cursor.readIdentifier());
        }
        return column;
    }

    Node readOperand() {
        Token token = cursor.peekToken(0);
        if (token.value() instanceof Node) {
            Node value = cursor.readValue();
            return value instanceof Node.UserVariable && cursor.acceptKeywords(":=")
                    ? addLevel(Node.Call.of(":=", value, expressions.readExpression()))
                    : value;
        }
        if (cursor.acceptKeywords("NULL")) {
            return Node.Literal.NULL;
        }
        if (cursor.acceptAny("TRUE", "FALSE")) {
            return token.hasText("TRUE") ? Node.Literal.TRUE : Node.Literal.FALSE;
        }
        if (cursor.isNextAnyOf("DATE", "TIME", "TIMESTAMP")
                && cursor.peekToken(1).isPlainString()) {
            cursor.readToken();
            return Literals.parseTemporal(
                    token.hasText("TIMESTAMP") ? TypeKind.DATETIME : TypeKind.valueOf(token.text()),
                    cursor.readString());
        }
        return switch (token.text()) {
            case "(" -> readParenthesized();
            case "ROW" -> readRow();
            case "CASE" -> readCase();
            case "INTERVAL" -> {
                Interval interval = Interval.readFrom(cursor);
                cursor.expectKeywords("+");
                yield addLevel(interval.applyTo(expressions.readLogicalOperand(), true));
            }
            case "EXISTS" -> {
                cursor.readToken();
                yield addLevel(new Node.Exists(new QueryParser(cursor).readSubquery()));
            }
            case "{" -> throw SqlException.unsupported("ODBC escape syntax");
            case "MATCH" -> throw SqlException.unsupported("MATCH ... AGAINST");
            default -> readCallOrColumn();
        };
    }

    private Node readCallOrColumn() {
        FunctionParser functions = new FunctionParser(cursor, expressions);
        if (functions.isCallNext()) {
            return addLevel(functions.readCall());
        }
        Node.ColumnName column = readColumn(cursor);
        if (column.database() == null && column.table() != null && cursor.isNextAnyOf("(")) {
            throw SqlException.unsupported("stored functions");
        }
        boolean unquotes = cursor.isNextAnyOf("->>");
        if (!cursor.acceptAny("->", "->>")) {
            return column;
        }
        Node extraction = addLevel(Node.Call.of("JSON_EXTRACT", column, Node.Literal.ofText(cursor.readString())));
        return unquotes ? addLevel(Node.Call.of("JSON_UNQUOTE", extraction)) : extraction;
    }

    private Node readParenthesized() {
        QueryParser queries = new QueryParser(cursor);
        if (queries.isSubqueryAt(0)) {
            return addLevel(new Node.ScalarSubquery(queries.readSubquery()));
        }
        List<Node> elements = cursor.readParenthesizedList(expressions::readExpression);
        return elements.size() == 1 ? elements.getFirst() : addLevel(new Node.Call(RowComparisons.ROW, elements));
    }

    private Node readRow() {
        Token keyword = cursor.readToken();
        List<Node> elements = cursor.readParenthesizedList(expressions::readExpression);
        if (elements.size() == 1) {
            throw cursor.createSyntaxError(keyword);
        }
        return addLevel(new Node.Call(RowComparisons.ROW, elements));
    }

    /** Returns a call on the operand if there is one, the pairs of condition and result, and the ELSE result. */
    private Node readCase() {
        cursor.expectKeywords("CASE");
        List<Node> arguments = new ArrayList<>();
        boolean hasOperand = !cursor.isNextAnyOf("WHEN");
        if (hasOperand) {
            arguments.add(expressions.readExpression());
        }
        cursor.expectKeywords("WHEN");
        do {
            arguments.add(expressions.readExpression());
            cursor.expectKeywords("THEN");
            arguments.add(expressions.readExpression());
        } while (cursor.acceptKeywords("WHEN"));
        arguments.add(requireNonNullElse(expressions.acceptClause("ELSE"), Node.Literal.OMITTED));
        cursor.expectKeywords("END");
        return addLevel(new Node.Call(hasOperand ? "SIMPLE CASE" : "CASE", arguments));
    }

    private Node addLevel(Node parent) {
        return cursor.getNesting().addLevel(parent);
    }
}
