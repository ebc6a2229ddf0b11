package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.CollationNames;
import io.quorate.language.parse.ReservedWords;
import io.quorate.language.parse.Token;
import io.quorate.language.parse.TokenCursor;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Text;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Parses the data type of a column, with its character set. */
final class TypeParser {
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
            LONG VECTOR GEOMETRY POINT LINESTRING POLYGON MULTIPOINT MULTILINESTRING MULTIPOLYGON
            GEOMETRYCOLLECTION GEOMCOLLECTION""");

    private final TokenCursor cursor;
    private CollationClause collation = CollationClause.NONE;

    TypeParser(TokenCursor cursor) {
        this.cursor = cursor;
    }

    /** Returns the CHARACTER SET and BINARY attributes of the type that was read. */
    CollationClause getCollation() {
        return collation;
    }

    TypeSpecification readType() {
        TypeSpecification type = readKindAndArguments();
        if (collation.characterSet() != null) {
            collation = new CollationClause(collation.characterSet(), null, cursor.acceptKeywords("BINARY"));
        } else if (type.kind().isText() || type.kind().isEnumOrSet()) {
            CollationNames.TypeSuffix suffix = CollationNames.readTypeSuffix(cursor);
            collation = new CollationClause(suffix.characterSet(), null, suffix.binary());
        } else if (type.kind().isBinary() || type.kind() == TypeKind.JSON) {
            collation = CollationClause.of(CharacterSet.BINARY);
        }
        return type;
    }

    private TypeSpecification readKindAndArguments() {
        cursor.refuseKeywords("data type", UNSUPPORTED_TYPES);
        if (cursor.acceptAny("BOOL", "BOOLEAN")) {
            return new TypeSpecification(TypeKind.TINYINT, 1, TypeSpecification.OMITTED, false, List.of());
        }
        if (cursor.acceptKeywords("SERIAL")) {

            return new TypeSpecification(
                    TypeKind.BIGINT, TypeSpecification.OMITTED, TypeSpecification.OMITTED, true, List.of());
        }
        TypeKind kind = readKind();
        if (!kind.isEnumOrSet()) {
            return readTypeArguments(kind);
        }
        List<String> labels = cursor.readParenthesizedList(
                () -> Text.of(cursor.readStringOrBytes()).stripTrailingSpaces().toString());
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
        if (national
                && ((kind != TypeKind.CHAR && kind != TypeKind.VARCHAR)
                        || token.text().startsWith("N"))) {
            throw cursor.createSyntaxError(token);
        }
        if (national || token.hasText("NCHAR") || token.hasText("NVARCHAR")) {
            collation = CollationClause.of(CharacterSet.UTF8MB3);
        }
        if (token.hasText("DOUBLE") || token.hasText("FLOAT8")) {
            cursor.acceptKeywords("PRECISION");
        }
        boolean varying = (kind == TypeKind.CHAR && cursor.acceptKeywords("VARYING"))
                || (token.hasText("NCHAR") && cursor.acceptKeywords("VARCHAR"));
        return varying ? TypeKind.VARCHAR : kind;
    }

    private TypeSpecification readTypeArguments(TypeKind kind) {
        Token first = cursor.peekToken(0);
        List<Long> arguments =
                first.hasText("(") ? cursor.readParenthesizedList(() -> cursor.readUnsignedInteger()) : List.of();
        if (kind.isFloatingPoint() && arguments.size() == 2) {
            throw SqlException.unsupported("data type %s(M,D); use DECIMAL(M,D) or %1$s".formatted(kind));
        }
        boolean hasValidCount = switch (kind) {
            case DECIMAL -> arguments.size() <= 2;
            case VARCHAR, VARBINARY -> arguments.size() == 1;
            case FLOAT, CHAR, BINARY, TEXT, BLOB, TIME, DATETIME, TIMESTAMP -> arguments.size() <= 1;
            default -> arguments.size() <= (kind.isInteger() ? 1 : 0);
        };
        if (!hasValidCount) {
            throw cursor.createSyntaxError(first);
        }
        if (arguments.stream().anyMatch(argument -> argument >>> Integer.SIZE != 0)) {
            throw kind.isString() || kind.isInteger()
                    ? new SqlException(
                            ErrorCode.DISPLAY_WIDTH_TOO_BIG,
                            "Display width out of range for data type " + kind + " (max = 4294967295)")
                    : cursor.createSyntaxError(first);
        }
        boolean unsigned = false;
        while (kind.isNumeric() && kind != TypeKind.BIT && cursor.isNextAnyOf("SIGNED", "UNSIGNED")) {
            unsigned |= cursor.readToken().hasText("UNSIGNED");
        }
        return new TypeSpecification(
                kind,
                arguments.isEmpty() ? TypeSpecification.OMITTED : arguments.getFirst(),
                arguments.size() < 2 ? TypeSpecification.OMITTED : arguments.getLast(),
                unsigned,
                List.of());
    }
}
