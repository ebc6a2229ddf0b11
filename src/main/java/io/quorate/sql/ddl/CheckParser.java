package io.quorate.sql.ddl;

import io.quorate.schema.SqlException;
import io.quorate.sql.parse.TokenCursor;
import io.quorate.sql.syntax.Node;
import java.util.Objects;

/** Parses the only CHECK constraint that needs no enforcement: that an unsigned column is not negative. */
final class CheckParser {
    private CheckParser() {}

    /** Reads {@code (column >= 0)} in one or more parentheses, or throws error 1235. */
    static TableClause.CheckNonNegative readCondition(TokenCursor cursor) {
        TableClause.CheckNonNegative check = readParenthesized(cursor);
        if (cursor.acceptKeywords("NOT", "ENFORCED")) {
            throw SqlException.unsupported("CHECK constraints that are NOT ENFORCED");
        }
        cursor.acceptKeywords("ENFORCED");
        return check;
    }

    private static TableClause.CheckNonNegative readParenthesized(TokenCursor cursor) {
        cursor.expectKeywords("(");
        TableClause.CheckNonNegative check =
                cursor.peekToken(0).hasText("(") ? readParenthesized(cursor) : readComparison(cursor);
        if (!cursor.acceptKeywords(")")) {
            throw TableClause.CheckNonNegative.createUnsupportedError();
        }
        return check;
    }

    private static TableClause.CheckNonNegative readComparison(TokenCursor cursor) {
        if (TokenCursor.isIdentifier(cursor.peekToken(0))) {
            String columnName = cursor.readIdentifier();
            if (cursor.acceptKeywords(">=")
                    && cursor.readToken().value() instanceof Node.Literal literal
                    && Objects.equals(literal.value(), 0L)) {
                return new TableClause.CheckNonNegative(columnName);
            }
        }
        throw TableClause.CheckNonNegative.createUnsupportedError();
    }
}
