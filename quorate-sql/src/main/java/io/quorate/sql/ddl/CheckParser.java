package io.quorate.sql.ddl;

import io.quorate.language.parse.ExpressionDeclaration;
import io.quorate.language.parse.TokenCursor;
import org.jspecify.annotations.Nullable;

/** Parses CHECK constraints. */
final class CheckParser {
    private CheckParser() {}

    /** Reads what follows the keyword CHECK; {@code columnName} is null unless that is an attribute of a column. */
    static TableClause.AddCheck readCheck(TokenCursor cursor, @Nullable String name, @Nullable String columnName) {
        ExpressionDeclaration condition = ExpressionDeclaration.readParenthesized(cursor);
        boolean enforced = cursor.acceptKeywords("ENFORCED") || !cursor.acceptKeywords("NOT", "ENFORCED");
        return new TableClause.AddCheck(name, condition.syntax(), condition.isVersion2(), enforced, columnName);
    }

    /** Reads what follows ALTER in {@code ALTER CHECK} or {@code ALTER CONSTRAINT}. */
    static TableClause.SetEnforcement readEnforcementChange(TokenCursor cursor) {
        boolean namesCheck = cursor.readKeyword("CHECK", "CONSTRAINT").equals("CHECK");
        String name = cursor.readIdentifier();
        boolean enforced = !cursor.acceptKeywords("NOT");
        cursor.expectKeywords("ENFORCED");
        return new TableClause.SetEnforcement(name, enforced, namesCheck);
    }
}
