package io.quorate.sql.ddl;

import io.quorate.schema.CharacterSet;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.SqlException;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Text;
import io.quorate.sql.parse.ReservedWords;
import io.quorate.sql.parse.Token;
import io.quorate.sql.parse.TokenCursor;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses one column definition. */
final class ColumnParser {
    private static final int MAX_COMMENT_LENGTH = 1024;

    private static final Map<String, TypeKind> TYPE_SYNONYMS = Map.ofEntries(
            Map.entry("INTEGER", TypeKind.INT),
            Map.entry("INT1", TypeKind.TINYINT),
            Map.entry("INT2", TypeKind.SMALLINT),
            Map.entry("INT3", TypeKind.MEDIUMINT),
            Map.entry("MIDDLEINT", TypeKind.MEDIUMINT),
            Map.entry("INT4", TypeKind.INT),
            Map.entry("INT8", TypeKind.BIGINT),
            Map.entry("NUMERIC", TypeKind.DECIMAL),
            Map.entry("DEC", TypeKind.DECIMAL),
            Map.entry("FIXED", TypeKind.DECIMAL),
            Map.entry("REAL", TypeKind.DOUBLE),
            Map.entry("FLOAT4", TypeKind.FLOAT),
            Map.entry("FLOAT8", TypeKind.DOUBLE),
            Map.entry("CHARACTER", TypeKind.CHAR),
            Map.entry("NCHAR", TypeKind.CHAR),
            Map.entry("VARCHARACTER", TypeKind.VARCHAR),
            Map.entry("NVARCHAR", TypeKind.VARCHAR));
    private static final Set<String> UNSUPPORTED_TYPES = ReservedWords.splitWords("""
            SET LONG VECTOR GEOMETRY POINT LINESTRING POLYGON MULTIPOINT MULTILINESTRING MULTIPOLYGON
            GEOMETRYCOLLECTION GEOMCOLLECTION""");
    private static final Set<String> UNSUPPORTED_ATTRIBUTES = ReservedWords.splitWords("""
            ZEROFILL INVISIBLE ASCII UNICODE BYTE SERIAL SRID COLUMN_FORMAT STORAGE ENGINE_ATTRIBUTE
            SECONDARY_ENGINE_ATTRIBUTE""");
    private static final Map<String, String> UNSUPPORTED_FEATURES = Map.of(
            "GENERATED",
            "generated columns",
            "AS",
            "generated columns",
            "CONSTRAINT",
            "CHECK constraints",
            "REFERENCES",
            "foreign keys");

    private final TokenCursor cursor;
    private final String name;
    private CollationClause collation = CollationClause.NONE;
    private @Nullable Boolean nullable;
    private @Nullable DefaultClause defaultValue;
    private DefaultClause.@Nullable CurrentTimestamp onUpdate;
    private boolean autoIncrement;
    private boolean primaryKey;
    private boolean uniqueKey;
    private String comment = "";

    private ColumnParser(TokenCursor cursor) {
        this.cursor = cursor;
        name = DdlTokens.checkName(cursor.readIdentifier(), "column", ErrorCode.INVALID_COLUMN_NAME);
    }

    /**
     * Reads a column's name, type and attributes, and passes the constraints that they declare to {@code constraints}.
     */
    static ColumnSpecification readColumn(TokenCursor cursor, Consumer<TableClause> constraints) {
        return new ColumnParser(cursor).readDefinition(constraints);
    }

    private ColumnSpecification readDefinition(Consumer<TableClause> constraints) {
        TypeSpecification type = readType();
        boolean hasAttribute = true;
        while (hasAttribute) {
            DdlTokens.refuseKeywords(cursor, "column attribute", UNSUPPORTED_ATTRIBUTES);
            DdlTokens.refuseFeatures(cursor, UNSUPPORTED_FEATURES);
            hasAttribute = acceptValueAttribute()
                    || acceptKeyAttribute()
                    || acceptCollation()
                    || acceptCheck(constraints)
                    || cursor.acceptKeywords("VISIBLE");
        }
        if (primaryKey) {
            constraints.accept(TableClause.AddIndex.ofColumnAttribute(IndexDefinition.PRIMARY_NAME, name));
        }
        if (uniqueKey) {
            constraints.accept(TableClause.AddIndex.ofColumnAttribute(null, name));
        }
        return new ColumnSpecification(name, type, collation, nullable, defaultValue, onUpdate, autoIncrement, comment);
    }

    private TypeSpecification readType() {
        DdlTokens.refuseKeywords(cursor, "data type", UNSUPPORTED_TYPES);
        if (cursor.acceptAny("BOOL", "BOOLEAN")) {
            return new TypeSpecification(TypeKind.TINYINT, 1, TypeSpecification.OMITTED, false, List.of());
        }
        if (cursor.acceptKeywords("SERIAL")) {
            nullable = false;
            autoIncrement = true;
            uniqueKey = true;
            return new TypeSpecification(
                    TypeKind.BIGINT, TypeSpecification.OMITTED, TypeSpecification.OMITTED, true, List.of());
        }
        TypeKind kind = readKind();
        if (kind != TypeKind.ENUM) {
            return readTypeArguments(kind);
        }
        List<String> labels = DdlTokens.readParenthesizedList(
                cursor,
                () -> Text.of(DdlTokens.readString(cursor))
                        .stripTrailingSpaces()
                        .toString());
        return new TypeSpecification(kind, TypeSpecification.OMITTED, TypeSpecification.OMITTED, false, labels);
    }

    private TypeKind readKind() {
        boolean national = cursor.acceptKeywords("NATIONAL");
        Token token = cursor.readToken();
        TypeKind kind = Arrays.stream(TypeKind.values())
                .filter(candidate -> token.hasText(candidate.name()))
                .findFirst()
                .or(() -> Optional.ofNullable(TYPE_SYNONYMS.get(token.text())))
                .orElseThrow(() -> cursor.createSyntaxError(token));
        if (national || token.hasText("NCHAR") || token.hasText("NVARCHAR")) {
            collation = CollationClause.of(CharacterSet.UTF8MB3);
        }
        if (token.hasText("DOUBLE")) {
            cursor.acceptKeywords("PRECISION");
        }
        return kind == TypeKind.CHAR && cursor.acceptAny("VARYING", "VARCHAR") ? TypeKind.VARCHAR : kind;
    }

    private TypeSpecification readTypeArguments(TypeKind kind) {
        Token first = cursor.peekToken(0);
        List<Long> arguments = first.hasText("(")
                ? DdlTokens.readParenthesizedList(cursor, () -> DdlTokens.readUnsignedInteger(cursor))
                : List.of();
        if (kind.isFloatingPoint() && arguments.size() == 2) {
            throw SqlException.unsupported("data type %s(M,D); use DECIMAL(M,D) or %1$s".formatted(kind));
        }
        boolean hasValidCount = switch (kind) {
            case DECIMAL -> arguments.size() <= 2;
            case VARCHAR, VARBINARY -> arguments.size() == 1;
            case FLOAT, CHAR, BINARY, TEXT, BLOB, TIME, DATETIME, TIMESTAMP -> arguments.size() <= 1;
            default -> arguments.size() <= (kind.isInteger() ? 1 : 0);
        };
        if (!hasValidCount || arguments.stream().anyMatch(argument -> argument >>> Integer.SIZE != 0)) {
            throw cursor.createSyntaxError(first);
        }
        boolean unsigned = kind.isNumeric()
                && kind != TypeKind.BIT
                && !cursor.acceptKeywords("SIGNED")
                && cursor.acceptKeywords("UNSIGNED");
        return new TypeSpecification(
                kind,
                arguments.isEmpty() ? TypeSpecification.OMITTED : arguments.getFirst(),
                arguments.size() < 2 ? TypeSpecification.OMITTED : arguments.getLast(),
                unsigned,
                List.of());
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
            comment = DdlTokens.readComment(cursor, MAX_COMMENT_LENGTH, ErrorCode.COLUMN_COMMENT_TOO_LONG);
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
        boolean accepted = cursor.acceptKeywords("CHECK");
        if (accepted) {
            constraints.accept(CheckParser.readCondition(cursor));
        }
        return accepted;
    }

    private boolean acceptCollation() {
        CollationClause clause =
                cursor.acceptKeywords("BINARY") ? CollationClause.BINARY_ATTRIBUTE : CollationClause.acceptFrom(cursor);
        if (clause != null) {
            collation = collation.mergeWith(clause);
        }
        return clause != null;
    }
}
