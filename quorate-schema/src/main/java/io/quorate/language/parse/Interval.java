package io.quorate.language.parse;

import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import java.util.Set;

/** {@code INTERVAL amount unit}, which is valid only as an operand of date arithmetic. */
record Interval(Node amount, Node unit) {
    private static final Set<String> SIMPLE_UNITS =
            ReservedWords.splitWords("MICROSECOND SECOND MINUTE HOUR DAY WEEK MONTH QUARTER YEAR");
    private static final Set<String> COMPOUND_UNITS = ReservedWords.splitWords("""
            YEAR_MONTH DAY_HOUR DAY_MINUTE DAY_SECOND DAY_MICROSECOND HOUR_MINUTE HOUR_SECOND HOUR_MICROSECOND
            MINUTE_SECOND MINUTE_MICROSECOND SECOND_MICROSECOND""");

    static Interval readFrom(TokenCursor cursor) {
        cursor.expectKeywords("INTERVAL");
        if (isArgumentListNext(cursor)) {
            throw SqlException.unsupported("function INTERVAL");
        }
        return new Interval(new ExpressionParser(cursor).readExpression(), readUnit(cursor, true));
    }

    private static boolean isArgumentListNext(TokenCursor cursor) {
        if (!cursor.isNextAnyOf("(") || new QueryParser(cursor).isSubqueryAt(0)) {
            return false;
        }
        int end = cursor.findGroupEnd(0);
        int distance = 1;
        while (distance < end && !cursor.peekToken(distance).hasText(",")) {
            distance = cursor.findGroupEnd(distance);
        }
        return distance < end;
    }

    /** Returns the name of the unit as a literal. */
    static Node readUnit(TokenCursor cursor, boolean allowsCompound) {
        Token token = cursor.readToken();
        String name = token.text().replaceFirst("^SQL_TSI_(?!MICRO|.*_)", "");
        if (!SIMPLE_UNITS.contains(name) && !(allowsCompound && COMPOUND_UNITS.contains(name))) {
            throw cursor.createSyntaxError(token);
        }
        return Node.Literal.ofText(name);
    }

    Node applyTo(Node date, boolean addition) {
        return Node.Call.of(addition ? "DATE_ADD" : "DATE_SUB", date, amount, unit);
    }
}
