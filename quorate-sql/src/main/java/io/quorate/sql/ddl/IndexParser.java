package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.TokenCursor;
import io.quorate.schema.IndexDefinition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses index definitions. */
final class IndexParser {
    private static final int MAX_COMMENT_LENGTH = 1024;

    private final TokenCursor cursor;
    private final DeferredChecks checks;

    IndexParser(TokenCursor cursor, DeferredChecks checks) {
        this.cursor = cursor;
        this.checks = checks;
    }

    static void checkSecondary(String name) {
        if (name.equalsIgnoreCase(IndexDefinition.PRIMARY_NAME)) {
            throw new SqlException(ErrorCode.INVALID_INDEX_NAME, "Incorrect index name '" + name + "'");
        }
    }

    /** Returns {@code name} if a secondary index can have it, and otherwise null with a deferred error. */
    @Nullable
    String checkName(String name) {
        boolean isValid = checks.runCheck(() -> {
            checkSecondary(name);
            DdlTokens.checkName(name, "index", ErrorCode.INVALID_INDEX_NAME);
        });
        return isValid ? name : null;
    }

    /** Reads an index or constraint definition, and returns its clauses, or none if no definition is next. */
    List<TableClause> acceptDefinition() {
        boolean isConstraint = cursor.acceptKeywords("CONSTRAINT");
        String name = isConstraint ? acceptIdentifier().orElse(null) : null;
        if (cursor.acceptKeywords("CHECK")) {
            return List.of(CheckParser.readCheck(cursor, name, null));
        }
        if (cursor.acceptKeywords("FOREIGN")) {
            return readForeignKey(name);
        }
        DdlTokens.refuseFeatures(cursor, TableClauseParser.UNSUPPORTED_ELEMENTS);
        if (cursor.acceptKeywords("PRIMARY", "KEY")) {
            acceptIdentifier();
            return List.of(readTypeAndBody(IndexDefinition.PRIMARY_NAME, true));
        }
        boolean unique = cursor.acceptKeywords("UNIQUE");
        if (isConstraint && !unique) {
            throw cursor.createSyntaxError(cursor.peekToken(0));
        }
        return cursor.acceptAny("KEY", "INDEX") || unique
                ? List.of(readTypeAndBody(acceptName(name), unique))
                : List.of();
    }

    private List<TableClause> readForeignKey(@Nullable String name) {
        cursor.expectKeywords("KEY");
        String declaredIndexName = acceptIdentifier().orElse(null);
        String indexName = name != null ? name : declaredIndexName;
        List<TableClause.KeyColumn> columns = cursor.readParenthesizedList(this::readKeyColumn);
        return List.of(
                new TableClause.AddForeignKey(name, columns, ReferenceParser.readReference(cursor)),
                new TableClause.AddIndex(
                        indexName == null ? null : checkName(indexName), false, columns, true, "", true));
    }

    /** Reads USING BTREE or USING HASH; InnoDB builds an ordered index for both. */
    boolean acceptIndexType() {
        if (cursor.acceptKeywords("USING", "RTREE")) {
            throw SqlException.unsupported("SPATIAL indexes");
        }
        return Stream.of("USING", "TYPE")
                .anyMatch(keyword -> cursor.acceptKeywords(keyword, "BTREE") || cursor.acceptKeywords(keyword, "HASH"));
    }

    private TableClause.AddIndex readTypeAndBody(@Nullable String name, boolean unique) {
        acceptIndexType();
        return readBody(name, unique);
    }

    /** Reads the columns and options of an index. */
    TableClause.AddIndex readBody(@Nullable String name, boolean unique) {
        List<TableClause.KeyColumn> columns = cursor.readParenthesizedList(this::readKeyColumn);
        String comment = "";
        boolean visible = true;
        while (true) {
            if (cursor.acceptKeywords("COMMENT")) {
                comment = DdlTokens.readComment(cursor, MAX_COMMENT_LENGTH, ErrorCode.INDEX_COMMENT_TOO_LONG, checks);
            } else if (cursor.acceptKeywords("VISIBLE")) {
                visible = true;
            } else if (cursor.acceptKeywords("INVISIBLE")) {
                visible = false;
            } else if (DdlTokens.acceptOption(cursor, "KEY_BLOCK_SIZE")) {
                cursor.readUnsignedInteger();
            } else if (!acceptIndexType()) {
                cursor.refuseKeywords("index option", Set.of("ENGINE_ATTRIBUTE", "SECONDARY_ENGINE_ATTRIBUTE"));
                return new TableClause.AddIndex(name, unique, columns, visible, comment);
            }
        }
    }

    private @Nullable String acceptName(@Nullable String constraintName) {
        String name = acceptIdentifier().orElse(constraintName);
        return name == null ? null : checkName(name);
    }

    private Optional<String> acceptIdentifier() {
        return TokenCursor.isIdentifier(cursor.peekToken(0)) ? Optional.of(cursor.readIdentifier()) : Optional.empty();
    }

    private TableClause.KeyColumn readKeyColumn() {
        DdlTokens.refuseFeatures(cursor, Map.of("(", "indexes on expressions"));
        String name = cursor.readIdentifier();
        int prefixLength = 0;
        if (cursor.acceptKeywords("(")) {
            prefixLength = Math.clamp(cursor.readUnsignedInteger(), 0, Integer.MAX_VALUE);
            cursor.expectKeywords(")");
            if (prefixLength == 0) {
                throw new SqlException(ErrorCode.ZERO_LENGTH_KEY_PART, "Key part '" + name + "' length cannot be 0");
            }
        }
        return new TableClause.KeyColumn(
                name, prefixLength, !cursor.acceptKeywords("ASC") && cursor.acceptKeywords("DESC"));
    }
}
