package io.quorate.language.parse;

import io.quorate.language.syntax.Node;
import io.quorate.schema.ConversionVersion;

/**
 * The expression of a generated column or CHECK constraint in a statement.
 *
 * @param isVersion2 whether it ends with {@link #VERSION_2_COMMENT}, or {@link #VERSION_2_VARIABLE} applies to it
 */
public record ExpressionDeclaration(Node syntax, boolean isVersion2) {
    private static final String VERSION_2_KEYWORD = "QUORATE_EXPRESSION_V2";

    /**
     * Selects {@link ConversionVersion#V2} in CREATE TABLE. Clients do not strip a versioned comment, and other servers
     * skip this one.
     */
    public static final String VERSION_2_COMMENT = "/*!999999 " + VERSION_2_KEYWORD + " */";

    /** The session variable that does the same for every expression, in a dump that has no such comments. */
    public static final String VERSION_2_VARIABLE = "quorate_expression_v2";

    public static ExpressionDeclaration readParenthesized(TokenCursor cursor) {
        // The version decides which temporal literals are valid.
        boolean endsWithKeyword = cursor.isNextAnyOf("(")
                && cursor.peekToken(Math.max(0, cursor.findGroupEnd(0) - 2)).hasText(VERSION_2_KEYWORD);
        boolean isVersion2 = endsWithKeyword || cursor.selectsVersion2Expressions();
        ConversionVersion version =
                isVersion2 ? ConversionVersion.V2 : ConversionVersion.getCurrentOrStatementVersion();
        return cursor.readParenthesized(() -> new ExpressionDeclaration(
                version.callInScope(() -> StatementParser.readExpression(cursor)),
                cursor.acceptKeywords(VERSION_2_KEYWORD) || isVersion2));
    }
}
