package io.quorate.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.quorate.language.parse.TokenCursor;
import io.quorate.schema.ForeignKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the REFERENCES clause of a foreign key. */
final class ReferenceParser {
    private ReferenceParser() {}

    static TableClause.Reference readReference(TokenCursor cursor) {
        cursor.expectKeywords("REFERENCES");
        String first = cursor.readIdentifier();
        String second = cursor.acceptKeywords(".") ? cursor.readIdentifier() : null;
        List<String> columns =
                cursor.isNextAnyOf("(") ? cursor.readParenthesizedList(cursor::readIdentifier) : List.of();
        String matchOption = "NONE";
        if (cursor.acceptKeywords("MATCH") && !cursor.acceptKeywords("SIMPLE")) {
            matchOption = cursor.peekToken(0).text();
            cursor.readKeyword("FULL", "PARTIAL");
        }
        ForeignKey.Action onDelete = acceptAction(cursor, "DELETE");
        ForeignKey.Action onUpdate = acceptAction(cursor, "UPDATE");
        if (onDelete == null) {
            onDelete = acceptAction(cursor, "DELETE");
        }
        return new TableClause.Reference(
                second == null ? null : first,
                requireNonNullElse(second, first),
                columns,
                requireNonNullElse(onDelete, ForeignKey.Action.NO_ACTION),
                requireNonNullElse(onUpdate, ForeignKey.Action.NO_ACTION),
                matchOption);
    }

    private static ForeignKey.@Nullable Action acceptAction(TokenCursor cursor, String event) {
        if (!cursor.acceptKeywords("ON", event)) {
            return null;
        }
        for (ForeignKey.Action action : ForeignKey.Action.values()) {
            if (cursor.acceptKeywords(action.toSql().split(" ", -1))) {
                return action;
            }
        }
        throw cursor.createSyntaxError(cursor.peekToken(0));
    }
}
