package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.CollationNames;
import io.quorate.language.parse.ExpressionDeclaration;
import io.quorate.language.parse.ReservedWords;
import io.quorate.language.parse.TokenCursor;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TypeKind;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses one column definition. */
final class ColumnParser {
    private static final int MAX_COMMENT_LENGTH = 1024;

    private static final Set<String> UNSUPPORTED_ATTRIBUTES = ReservedWords.splitWords("""
            ZEROFILL INVISIBLE SERIAL SRID COLUMN_FORMAT STORAGE ENGINE_ATTRIBUTE SECONDARY_ENGINE_ATTRIBUTE""");

    private final TokenCursor cursor;
    private final DeferredChecks checks;
    private final String name;
    private boolean hasType;

    /** Until a type has been read, a placeholder that lets the rest of the table be checked after an unsupported one. */
    private TypeSpecification type =
            new TypeSpecification(TypeKind.CHAR, 1, TypeSpecification.OMITTED, false, List.of());

    private CollationClause collation = CollationClause.NONE;
    private @Nullable Boolean nullable;
    private @Nullable DefaultClause defaultValue;
    private DefaultClause.@Nullable CurrentTimestamp onUpdate;
    private DefaultClause.@Nullable Generation generation;
    private boolean autoIncrement;
    private boolean primaryKey;
    private boolean uniqueKey;
    private String comment = "";

    private ColumnParser(TokenCursor cursor, DeferredChecks checks) {
        this.cursor = cursor;
        this.checks = checks;
        name = cursor.readIdentifier();
        DdlTokens.checkNameLength(name);
        checks.runCheck(() -> checkName(name));
    }

    static void checkName(String name) {
        DdlTokens.checkName(name, "column", ErrorCode.INVALID_COLUMN_NAME);
    }

    /**
     * Reads a column's name, type and attributes, and passes the constraints that they declare to {@code constraints}.
     */
    static ColumnSpecification readColumn(
            ErrorRecovery recovery, DeferredChecks checks, Consumer<TableClause> constraints) {
        return new ColumnParser(recovery.cursor(), checks).readDefinition(recovery, constraints);
    }

    private ColumnSpecification readDefinition(ErrorRecovery recovery, Consumer<TableClause> constraints) {
        recovery.readAttributes(() -> acceptType() || acceptAttribute(constraints));

        if (primaryKey) {
            constraints.accept(TableClause.AddIndex.ofColumnAttribute(IndexDefinition.PRIMARY_NAME, name));
        }
        if (uniqueKey) {
            constraints.accept(TableClause.AddIndex.ofColumnAttribute(null, name));
        }
        if (generation != null) {
            if (defaultValue != null || onUpdate != null || autoIncrement) {
                throw GeneratedColumnRules.createDefaultError(name);
            }
            defaultValue = generation;
        }
        return new ColumnSpecification(name, type, collation, nullable, defaultValue, onUpdate, autoIncrement, comment);
    }

    private boolean acceptType() {
        if (hasType) {
            return false;
        }
        hasType = true;
        if (cursor.isNextAnyOf("SERIAL")) {
            nullable = false;
            autoIncrement = true;
            uniqueKey = true;
        }
        TypeParser typeParser = new TypeParser(cursor);
        type = typeParser.readType();
        collation = typeParser.getCollation();
        acceptCollation();
        if (cursor.acceptKeywords("GENERATED", "ALWAYS", "AS") || cursor.acceptKeywords("AS")) {
            ExpressionDeclaration expression = ExpressionDeclaration.readParenthesized(cursor);
            generation = new DefaultClause.Generation(
                    expression.syntax(),
                    expression.isVersion2(),
                    !cursor.acceptKeywords("VIRTUAL") && cursor.acceptKeywords("STORED"));
        }
        return true;
    }

    private boolean acceptAttribute(Consumer<TableClause> constraints) {
        cursor.refuseKeywords("column attribute", UNSUPPORTED_ATTRIBUTES);

        if (cursor.acceptKeywords("NOT", "SECONDARY")) {
            throw SqlException.unsupported("column attribute NOT SECONDARY");
        }

        return acceptReference()
                || acceptValueAttribute()
                || acceptKeyAttribute()
                || acceptCollation()
                || acceptCheck(constraints)
                || cursor.acceptKeywords("VISIBLE");
    }

    /** MySQL 8.4 parses this clause as the last attribute, and creates no foreign key. */
    private boolean acceptReference() {
        if (!cursor.isNextAnyOf("REFERENCES")) {
            return false;
        }
        ReferenceParser.readReference(cursor);
        if (!cursor.isAtEnd() && !cursor.isNextAnyOf(",", ")", "FIRST", "AFTER")) {
            throw cursor.createSyntaxError(cursor.peekToken(0));
        }
        return true;
    }

    private boolean acceptValueAttribute() {
        if (cursor.acceptKeywords("NOT", "NULL")) {
            nullable = false;
        } else if (cursor.acceptKeywords("NULL")) {
            nullable = true;
        } else if (cursor.acceptKeywords("DEFAULT")) {
            defaultValue = DefaultParser.readDefault(cursor);
        } else if (cursor.acceptKeywords("ON", "UPDATE")) {
            onUpdate = DefaultParser.acceptCurrentTimestamp(cursor)
                    .orElseThrow(() -> cursor.createSyntaxError(cursor.peekToken(0)));
        } else if (cursor.acceptKeywords("AUTO_INCREMENT")) {
            autoIncrement = true;
            nullable = false;
        } else if (cursor.acceptKeywords("COMMENT")) {
            comment = DdlTokens.readComment(cursor, MAX_COMMENT_LENGTH, ErrorCode.COLUMN_COMMENT_TOO_LONG, checks);
        } else {
            return false;
        }
        return true;
    }

    private boolean acceptKeyAttribute() {
        if (cursor.acceptKeywords("UNIQUE")) {
            cursor.acceptKeywords("KEY");
            uniqueKey = true;
            return true;
        }
        boolean accepted = cursor.acceptKeywords("PRIMARY", "KEY") || cursor.acceptKeywords("KEY");
        primaryKey |= accepted;
        return accepted;
    }

    private boolean acceptCheck(Consumer<TableClause> constraints) {
        boolean accepted = cursor.isNextAnyOf("CONSTRAINT", "CHECK");
        if (accepted) {
            String checkName = cursor.acceptKeywords("CONSTRAINT") && !cursor.isNextAnyOf("CHECK")
                    ? cursor.readIdentifier()
                    : null;
            cursor.expectKeywords("CHECK");
            constraints.accept(CheckParser.readCheck(cursor, checkName, name));
        }
        return accepted;
    }

    private boolean acceptCollation() {
        boolean accepted = collation.collation() == null && cursor.acceptKeywords("COLLATE");
        if (accepted) {
            collation = new CollationClause(
                    collation.characterSet(), CollationNames.readCollation(cursor), collation.binary());
        }
        return accepted;
    }
}
