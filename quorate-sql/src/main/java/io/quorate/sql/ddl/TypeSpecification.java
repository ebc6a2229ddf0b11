package io.quorate.sql.ddl;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.CollationKeys;
import io.quorate.schema.value.Binary;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A data type as written.
 *
 * @param length the first argument, or {@link #OMITTED}
 * @param scale the second argument, or {@link #OMITTED}
 */
public record TypeSpecification(TypeKind kind, long length, long scale, boolean unsigned, List<String> enumValues) {
    static final long OMITTED = -1;

    private static final int MAX_DISPLAY_WIDTH = 255;
    private static final int MAX_FIXED_LENGTH = 255;
    private static final int MAX_VARIABLE_BYTES = 65_535;
    private static final int MAX_ENUM_VALUE_COUNT = 65_535;
    private static final int FLOAT_MANTISSA_BITS = 24;
    private static final int DOUBLE_MANTISSA_BITS = 53;
    private static final int DEFAULT_DECIMAL_PRECISION = 10;

    /** Returns the validated type of the column {@code columnName}; {@code collation} applies only to text and ENUM. */
    ColumnType resolveType(String columnName, Collation collation) {
        return switch (kind.getFamily()) {
            case INTEGER -> resolveInteger(columnName);
            case DECIMAL -> resolveDecimal(columnName);
            case FLOAT, DOUBLE -> resolveFloatingPoint(columnName);
            case TEXT -> resolveString(columnName, collation);
            case BINARY -> resolveString(columnName, Collation.BINARY);
            case TIME, DATETIME, TIMESTAMP ->
                ColumnType.of(kind, 0, checkPrecision(columnName, ColumnType.MAX_TEMPORAL_SCALE));
            case ENUM -> resolveEnum(columnName, collation);
            case DATE, JSON -> ColumnType.of(kind);
        };
    }

    /**
     * Returns the type that holds as many characters under {@code collation} as the text or ENUM {@code column} does.
     */
    static ColumnType convertType(Column column, Collation collation) {
        ColumnType type = column.type();
        long characterCount =
                type.getMaxByteLength() / type.collation().getCharacterSet().getMaxBytesPerCharacter();
        return new TypeSpecification(type.kind(), characterCount, OMITTED, false, type.enumValues())
                .resolveType(column.name(), collation);
    }

    static SqlException createSpecifierError(String columnName) {
        return new SqlException(
                ErrorCode.INVALID_COLUMN_SPECIFIER, "Incorrect column specifier for column '" + columnName + "'");
    }

    private ColumnType resolveInteger(String columnName) {
        if (kind.isBitOrYear()
                && (length == 0
                        || (kind == TypeKind.YEAR && length != OMITTED && length != ColumnType.YEAR.getPrecision()))) {
            throw SqlException.unsupported("data type " + kind + "(" + length + ")");
        }
        int maxLength = kind == TypeKind.BIT ? Long.SIZE : MAX_DISPLAY_WIDTH;
        if (length > maxLength) {
            throw new SqlException(
                    ErrorCode.DISPLAY_WIDTH_TOO_BIG,
                    "Display width out of range for column '%s' (max = %d)".formatted(columnName, maxLength));
        }
        if (kind.isBitOrYear()) {
            return kind == TypeKind.YEAR
                    ? ColumnType.YEAR
                    : ColumnType.of(kind, (int) Math.max(length, 1), 0).withUnsigned(true);
        }
        return kind == TypeKind.TINYINT && length == 1 && !unsigned
                ? ColumnType.BOOLEAN
                : ColumnType.of(kind).withUnsigned(unsigned);
    }

    private ColumnType resolveDecimal(String columnName) {
        if (scale > ColumnType.MAX_DECIMAL_SCALE) {
            throw new SqlException(
                    ErrorCode.SCALE_TOO_BIG,
                    "Too big scale %d specified for column '%s'. Maximum is %d."
                            .formatted(scale, columnName, ColumnType.MAX_DECIMAL_SCALE));
        }
        int precision = checkPrecision(columnName, ColumnType.MAX_DECIMAL_PRECISION);
        if (scale > precision) {
            throw new SqlException(
                    ErrorCode.SCALE_EXCEEDS_PRECISION,
                    "For decimal(M,D), M must be >= D (column '" + columnName + "').");
        }
        return ColumnType.ofDecimal(precision == 0 ? DEFAULT_DECIMAL_PRECISION : precision, (int) Math.max(scale, 0))
                .withUnsigned(unsigned);
    }

    private int checkPrecision(String columnName, int maximum) {
        if (length > maximum) {
            throw new SqlException(
                    ErrorCode.PRECISION_TOO_BIG,
                    "Too-big precision %d specified for '%s'. Maximum is %d.".formatted(length, columnName, maximum));
        }
        return (int) Math.max(length, 0);
    }

    private ColumnType resolveFloatingPoint(String columnName) {
        if (length > DOUBLE_MANTISSA_BITS) {
            throw createSpecifierError(columnName);
        }
        return ColumnType.of(length > FLOAT_MANTISSA_BITS ? TypeKind.DOUBLE : kind)
                .withUnsigned(unsigned);
    }

    private ColumnType resolveString(String columnName, Collation collation) {
        boolean isBinary = collation == Collation.BINARY;
        int characterSize = collation.getCharacterSet().getMaxBytesPerCharacter();
        if (kind.isLargeObject()) {
            long byteLength = length == OMITTED ? ColumnType.of(kind).getMaxByteLength() : length * characterSize;
            return findLargeObjectType(isBinary, byteLength).withCollation(collation);
        }
        boolean isFixed = kind == TypeKind.CHAR || kind == TypeKind.BINARY;
        int maximum = isFixed ? MAX_FIXED_LENGTH : MAX_VARIABLE_BYTES / characterSize;
        if (length > maximum) {
            throw new SqlException(
                    ErrorCode.COLUMN_LENGTH_TOO_BIG,
                    "Column length too big for column '%s' (max = %d); use BLOB or TEXT instead"
                            .formatted(columnName, maximum));
        }
        TypeKind binaryKind = isFixed ? TypeKind.BINARY : TypeKind.VARBINARY;
        return ColumnType.of(isBinary ? binaryKind : kind, length == OMITTED ? 1 : (int) length, 0)
                .withCollation(collation);
    }

    private static ColumnType findLargeObjectType(boolean isBinary, long byteLength) {
        List<ColumnType> types = Arrays.stream(TypeKind.values())
                .filter(candidate ->
                        candidate.isLargeObject() && (isBinary ? candidate.isBinary() : candidate.isText()))
                .map(ColumnType::of)
                .toList();
        return types.stream()
                .filter(type -> type.getMaxByteLength() >= byteLength)
                .findFirst()
                .orElse(types.getLast());
    }

    private ColumnType resolveEnum(String columnName, Collation collation) {
        if (collation == Collation.BINARY) {
            throw SqlException.unsupported(kind + " with CHARACTER SET binary");
        }
        if (enumValues.size() > MAX_ENUM_VALUE_COUNT) {
            throw new SqlException(
                    ErrorCode.TOO_MANY_ENUM_VALUES, "Too many enumeration values for column " + columnName);
        }
        if (kind == TypeKind.SET) {
            checkSetMembers(columnName);
        }
        Set<Binary> keys = new HashSet<>();
        for (String label : enumValues) {
            if (label.codePoints().count() > MAX_FIXED_LENGTH) {
                throw new SqlException(
                        ErrorCode.ENUM_VALUE_TOO_LONG, "Too long enumeration value for column " + columnName);
            }
            if (!label.codePoints().allMatch(collation.getCharacterSet()::containsCodePoint)) {
                throw SqlException.unsupported(kind + " values outside the column's character set");
            }
            if (!keys.add(new Binary(CollationKeys.of(collation).getKey(label.getBytes(UTF_8))))) {
                throw new SqlException(
                        ErrorCode.DUPLICATE_ENUM_VALUE,
                        "Column '%s' has duplicated value '%s' in %s".formatted(columnName, label, kind));
            }
        }
        return new ColumnType(kind, 0, 0, false, collation, enumValues);
    }

    private void checkSetMembers(String columnName) {
        if (enumValues.size() > Long.SIZE) {
            throw new SqlException(
                    ErrorCode.TOO_MANY_SET_MEMBERS, "Too many strings for column " + columnName + " and SET");
        }
        if (enumValues.size() == Long.SIZE || enumValues.contains("")) {
            throw SqlException.unsupported("a SET with 64 members or with an empty member");
        }
        enumValues.stream().filter(label -> label.contains(",")).findFirst().ifPresent(label -> {
            throw new SqlException(
                    ErrorCode.ILLEGAL_VALUE_FOR_TYPE, "Illegal set '" + label + "' value found during parsing");
        });
    }
}
