package io.quorate.language.parse;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Text;
import java.util.Set;

/** Parses what follows {@code operand} in a call of CAST, CONVERT or JSON_VALUE. */
record CastParser(TokenCursor cursor, Node operand) {
    static final int NO_LENGTH = -1;
    private static final int DEFAULT_DECIMAL_PRECISION = 10;
    private static final int DEFAULT_JSON_VALUE_LENGTH = 512;
    private static final int MAX_JSON_VALUE_LENGTH = (1 << 30) - 1;
    private static final Set<String> UNSUPPORTED_TYPES = ReservedWords.splitWords("""
            YEAR POINT LINESTRING POLYGON MULTIPOINT MULTILINESTRING MULTIPOLYGON GEOMETRYCOLLECTION GEOMCOLLECTION""");

    static Node createStringCast(Node operand, int length, Collation collation) {
        return new Node.Cast(
                operand,
                collation == Collation.BINARY
                        ? ColumnType.of(TypeKind.VARBINARY, length, 0)
                        : ColumnType.ofVarchar(length, collation),
                false);
    }

    Node readCast() {
        cursor.refuseAny("CAST with AT TIME ZONE", "AT");
        cursor.expectKeywords("AS");
        Node cast = readTarget();
        cursor.refuseAny("CAST to an array", "ARRAY");
        return cast;
    }

    Node readConversion() {
        return cursor.readKeyword(",", "USING").equals(",")
                ? readTarget()
                : createStringCast(
                        operand,
                        NO_LENGTH,
                        CollationNames.readCharacterSet(cursor).getDefaultCollation());
    }

    /** Returns a call on the document, the path, and a NULL literal that has the type of the result. */
    Node readJsonValue() {
        cursor.expectKeywords(",");
        Token pathToken = cursor.peekToken(0);
        if (!(cursor.readValue() instanceof Node.Literal path && path.value() instanceof Text)) {
            throw cursor.createSyntaxError(pathToken);
        }
        ColumnType type = cursor.acceptKeywords("RETURNING")
                ? readReturnedType()
                : ColumnType.ofVarchar(DEFAULT_JSON_VALUE_LENGTH, Collation.UTF8MB4_0900_BIN);
        cursor.acceptKeywords("NULL", "ON", "EMPTY");
        cursor.acceptKeywords("NULL", "ON", "ERROR");
        cursor.refuseAny("JSON_VALUE with a response other than NULL ON EMPTY and NULL ON ERROR", "DEFAULT", "ERROR");
        return Node.Call.of("JSON_VALUE", operand, path, new Node.Literal(null, type));
    }

    private ColumnType readReturnedType() {
        Node.Cast cast = (Node.Cast) readTarget();
        ColumnType type = cast.type();
        if (!type.kind().isString()) {
            return type;
        }
        if (!type.collation().isCaseInsensitive()) {
            throw SqlException.unsupported("JSON_VALUE with BINARY in its RETURNING type");
        }
        return ColumnType.ofVarchar(
                type.length() == NO_LENGTH ? MAX_JSON_VALUE_LENGTH : type.length(),
                cast.usesConnectionCollation() ? Collation.UTF8MB4_0900_BIN : type.collation());
    }

    private Node readTarget() {
        cursor.refuseKeywords("CAST to", UNSUPPORTED_TYPES);
        if (cursor.acceptKeywords("BINARY")) {
            return createStringCast(operand, readLength(NO_LENGTH), Collation.BINARY);
        }
        if (cursor.acceptKeywords("NCHAR")
                || cursor.acceptKeywords("NATIONAL", "CHAR")
                || cursor.acceptKeywords("NATIONAL", "CHARACTER")) {
            return createStringCast(operand, readLength(NO_LENGTH), Collation.UTF8MB3_GENERAL_CI);
        }
        return cursor.acceptAny("CHAR", "CHARACTER")
                ? readTextTarget()
                : new Node.Cast(operand, readScalarType(), false);
    }

    private Node readTextTarget() {
        int length = readLength(NO_LENGTH);
        CollationNames.TypeSuffix suffix = CollationNames.readTypeSuffix(cursor);
        CharacterSet characterSet = requireNonNullElse(suffix.characterSet(), CharacterSet.UTF8MB4);
        Collation collation = suffix.binary() ? characterSet.getBinaryCollation() : characterSet.getDefaultCollation();
        return suffix.characterSet() == null
                ? new Node.Cast(operand, ColumnType.ofVarchar(length, collation), true)
                : createStringCast(operand, length, collation);
    }

    private ColumnType readScalarType() {
        Token name = cursor.readToken();
        return switch (name.text()) {
            case "SIGNED", "UNSIGNED" -> {
                cursor.acceptAny("INT", "INTEGER", "INT4");
                yield ColumnType.BIGINT.withUnsigned(name.hasText("UNSIGNED"));
            }
            case "DOUBLE", "FLOAT8" -> {
                cursor.acceptKeywords("PRECISION");
                yield ColumnType.DOUBLE;
            }
            case "REAL" -> ColumnType.DOUBLE;
            case "FLOAT", "FLOAT4" -> readFloatType();
            case "DECIMAL", "DEC" -> readDecimalType();
            case "DATE" -> ColumnType.DATE;
            case "TIME", "DATETIME" -> ColumnType.of(TypeKind.valueOf(name.text()), 0, readLength(0));
            case "JSON" -> ColumnType.JSON;
            default -> throw cursor.createSyntaxError(name);
        };
    }

    private ColumnType readFloatType() {
        int precision = readLength(0);
        if (precision > Double.PRECISION) {
            throw new SqlException(
                    ErrorCode.PRECISION_TOO_BIG,
                    "Too-big precision %d specified for 'CAST'. Maximum is %d.".formatted(precision, Double.PRECISION));
        }
        return precision > Float.PRECISION ? ColumnType.DOUBLE : ColumnType.of(TypeKind.FLOAT);
    }

    private ColumnType readDecimalType() {
        int precision = 0;
        int scale = 0;
        if (cursor.acceptKeywords("(")) {
            precision = readInteger();
            scale = cursor.acceptKeywords(",") ? readInteger() : 0;
            cursor.expectKeywords(")");
        }
        return ColumnType.ofDecimal(precision == 0 && scale == 0 ? DEFAULT_DECIMAL_PRECISION : precision, scale);
    }

    private int readLength(int defaultLength) {
        return cursor.isNextAnyOf("(") ? cursor.readParenthesized(this::readInteger) : defaultLength;
    }

    private int readInteger() {
        long value = cursor.readUnsignedInteger();
        return value < 0 ? Integer.MAX_VALUE : Math.clamp(value, 0, Integer.MAX_VALUE);
    }
}
