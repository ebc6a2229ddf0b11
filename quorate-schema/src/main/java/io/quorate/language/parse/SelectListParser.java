package io.quorate.language.parse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.value.Text;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Parses what lies between SELECT and FROM, and names the result columns. */
record SelectListParser(TokenCursor cursor) {
    static final Statement.SelectItem ALL_COLUMNS =
            new Statement.SelectItem(new Node.AllColumns(null, null), "*", false);
    private static final int MAX_COLUMN_NAME_LENGTH = 255;

    /** The quantifiers, and the hints for MySQL's optimizer, which cannot change a result. */
    private static final Set<String> MODIFIERS = ReservedWords.splitWords("""
            ALL DISTINCT DISTINCTROW HIGH_PRIORITY STRAIGHT_JOIN SQL_SMALL_RESULT SQL_BIG_RESULT SQL_BUFFER_RESULT
            SQL_NO_CACHE""");

    /** The modifiers that have an effect. */
    record Modifiers(boolean distinct, boolean straightJoin) {}

    Modifiers readModifiers() {
        Set<String> modifiers = new HashSet<>();
        while (MODIFIERS.contains(cursor.peekToken(0).text())) {
            modifiers.add(cursor.readToken().text());
        }
        cursor.refuseAny("SQL_CALC_FOUND_ROWS", "SQL_CALC_FOUND_ROWS");
        boolean distinct = modifiers.contains("DISTINCT") || modifiers.contains("DISTINCTROW");
        if (distinct && modifiers.contains("ALL")) {
            cursor.deferError(new SqlException(ErrorCode.INCORRECT_USAGE, "Incorrect usage of ALL and DISTINCT"));
        }
        return new Modifiers(distinct, modifiers.contains("STRAIGHT_JOIN"));
    }

    List<Statement.SelectItem> readItems() {
        List<Statement.SelectItem> items = new ArrayList<>();
        do {
            items.add(items.isEmpty() && cursor.acceptKeywords("*") ? ALL_COLUMNS : readItem());
        } while (cursor.acceptKeywords(","));
        return items;
    }

    private Statement.SelectItem readItem() {
        boolean hasDatabase = cursor.peekToken(1).hasText(".") && isWildcardAt(3);
        if (hasDatabase || isWildcardAt(1)) {
            Node columns = new Node.AllColumns(hasDatabase ? readQualifier() : null, readQualifier());
            cursor.expectKeywords("*");
            return new Statement.SelectItem(columns, "*", false);
        }
        int start = cursor.getPosition();
        Node expression = new ExpressionParser(cursor).readExpression();
        boolean aliased = cursor.acceptKeywords("AS")
                || cursor.peekToken(0).isPlainString()
                || TokenCursor.isIdentifier(cursor.peekToken(0));
        String name = aliased ? cursor.readName() : deriveName(expression, cursor.listTokensFrom(start));
        return new Statement.SelectItem(expression, trimName(name), aliased);
    }

    private boolean isWildcardAt(int distance) {
        return cursor.peekToken(distance).hasText(".")
                && cursor.peekToken(distance + 1).hasText("*");
    }

    private String readQualifier() {
        String name = cursor.readIdentifier();
        cursor.expectKeywords(".");
        return name;
    }

    /** A column, string or number names itself, without the parentheses and plus signs around it. */
    private String deriveName(Node expression, List<Token> tokens) {
        if (expression instanceof Node.ColumnName column) {
            return column.name();
        }
        if (!(expression instanceof Node.Literal)) {
            return cursor.getText(tokens);
        }
        Token first = tokens.stream()
                .filter(token -> token.type() != TokenType.SYMBOL)
                .findFirst()
                .orElseThrow();
        if (first.value() instanceof Node.Literal literal && literal.value() instanceof Text text) {
            return text.toString();
        }
        return first.hasText("NULL")
                ? "NULL"
                : cursor.getText(first.type() == TokenType.NUMBER ? List.of(first) : tokens);
    }

    /** As in MySQL, a name loses its leading spaces and control characters. */
    private static String trimName(String name) {
        int start = (int) name.chars().takeWhile(character -> character <= ' ').count();
        return name.substring(start, Math.min(name.length(), start + MAX_COLUMN_NAME_LENGTH));
    }
}
