package io.quorate.schema.value;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Converts a stored value when its column changes type, as MySQL's ALTER TABLE does. It differs from {@link Coercion}
 * where MySQL's result depends on the source type.
 */
public final class ColumnConversion {

    private static final int MAX_ONE_BYTE_LENGTH = 255;

    private ColumnConversion() {}

    /**
     * Returns {@code value} in the representation of {@code target}, by the rules of {@code version}.
     *
     * @throws SqlException naming the column and the value if it does not fit
     */
    public static @Nullable Object convertValue(
            @Nullable Object value, ColumnType sourceType, Column target, ZoneId zone, ConversionVersion version) {
        return version.<@Nullable Object>callInScope(() -> convertInScope(value, sourceType, target, zone));
    }

    private static @Nullable Object convertInScope(
            @Nullable Object value, ColumnType sourceType, Column target, ZoneId zone) {
        if (value == null) {
            if (target.nullable()) {
                return null;
            }
            if (target.type().kind() == TypeKind.TIMESTAMP) {
                throw SqlException.unsupported("replacing NULL with the current time in column " + target.name());
            }
            throw new SqlException(
                    ErrorCode.INVALID_USE_OF_NULL, "Invalid use of NULL value for column '" + target.name() + "'");
        }
        try {
            checkSupported(sourceType, target.type());
            checkFits(value, sourceType, target);
            return Coercion.coerce(adaptValue(value, sourceType, target.type(), zone), target, zone, 0);
        } catch (SqlException e) {
            throw new SqlException(
                    e.getCode(),
                    "%s: value='%s'".formatted(e.getMessage(), ValueFormat.describeValue(value, sourceType.scale())),
                    e);
        }
    }

    /** Throws error 1235 for a change of type that {@link #convertValue} does not implement. */
    public static void checkSupported(ColumnType source, ColumnType target) {
        TypeKind kind = target.kind();
        boolean isSupported = switch (source.kind()) {
            // The result would depend on the date on which each node converts the row.
            case TIME -> kind == TypeKind.TIME || !kind.isTemporal();
            case DECIMAL, FLOAT, DOUBLE -> !kind.isTemporal() && kind != TypeKind.JSON;
            case JSON -> kind == TypeKind.JSON || kind.isString();
            case BIT -> kind.isInteger() && kind != TypeKind.YEAR;
            case YEAR -> kind.isInteger() && kind != TypeKind.BIT;
            default -> true;
        };
        if (!isSupported || (kind.isBitOrYear() && !source.kind().isInteger())) {
            throw SqlException.unsupported("converting a column from " + source.toSql() + " to " + target.toSql());
        }
    }

    /**
     * Returns the error for a row to which MySQL would assign the next value of the counter. Nodes convert rows
     * independently and in any order, so they cannot number them.
     */
    public static SqlException createNumberingError(Column column) {
        return SqlException.unsupported(
                "numbering existing rows in an existing column; give column %s a value other than 0 and NULL in every row, then add AUTO_INCREMENT with MODIFY"
                        .formatted(column.name()));
    }

    /** Returns the error for an existing row when a column without a valid initial value is added. */
    public static SqlException createMissingValueError(Column column) {
        if (column.isAutoIncrement()) {
            return SqlException.unsupported(
                    "replacing the AUTO_INCREMENT column of a table that has rows; remove the attribute from the old column first, then add column "
                            + column.name());
        }
        String problem = "'0000-00-00' for column '" + column.name() + "'; give the column a default or allow NULL";
        return column.type().kind() == TypeKind.TIMESTAMP
                ? SqlException.unsupported("the value " + problem)
                : new SqlException(ErrorCode.TRUNCATED_INCORRECT_VALUE, "Incorrect date value: " + problem);
    }

    /** Returns whether two string types differ at most in length, so that a value is either kept or refused. */
    public static boolean changesOnlyLength(ColumnType source, ColumnType target) {
        return source.kind().isString()
                && !source.kind().isLargeObject()
                && source.kind() == target.kind()
                && source.collation() == target.collation();
    }

    /** Throws the errors for which ALTER TABLE has other codes, or stricter rules, than INSERT. */
    private static void checkFits(Object value, ColumnType source, Column column) {
        ColumnType target = column.type();
        if (changesOnlyLength(source, target)
                && (value instanceof Text text
                                ? text.countCharacters()
                                : ValueFormat.toBytes(value, 0, ZoneOffset.UTC).length)
                        > target.length()) {
            throw createLengthError(value, source, column);
        }
        if (value instanceof Float number && target.kind() == TypeKind.BIGINT && Math.abs(number) >= 0x1p63f) {
            throw SqlException.unsupported("limiting a FLOAT to the range of BIGINT in column " + column.name());
        }
        boolean hasTrailingCharacters = source.kind().isString()
                && target.kind() == TypeKind.DECIMAL
                && NumericText.parse(ValueFormat.format(value, 0, ZoneOffset.UTC))
                                .status()
                        == NumericText.Status.TRUNCATED;
        if (hasTrailingCharacters && source.kind().isLargeObject()) {
            throw SqlException.unsupported("discarding the characters after a number in column " + column.name());
        }
        if (hasTrailingCharacters || (target.kind().isInteger() && exceedsLong(value, source.unsigned()))) {
            throw new SqlException(
                    ErrorCode.TRUNCATED_INCORRECT_VALUE,
                    "Truncated incorrect numeric value for column '" + column.name() + "'");
        }
    }

    /** If the length prefix of a VARCHAR or VARBINARY changes its size, MySQL converts the value as INSERT does. */
    private static SqlException createLengthError(Object value, ColumnType source, Column column) {
        boolean hasLengthPrefix = source.kind() == TypeKind.VARCHAR || source.kind() == TypeKind.VARBINARY;
        if (!hasLengthPrefix
                || source.getMaxByteLength() <= MAX_ONE_BYTE_LENGTH
                || column.type().getMaxByteLength() > MAX_ONE_BYTE_LENGTH) {
            return new SqlException(ErrorCode.DATA_TRUNCATED, "Data truncated for column '" + column.name() + "'");
        }
        return value instanceof Text text
                        && Text.of(text.toString().stripTrailing()).countCharacters()
                                <= column.type().length()
                ? SqlException.unsupported("discarding trailing spaces in column " + column.name())
                : new SqlException(ErrorCode.DATA_TOO_LONG, "Data too long for column '" + column.name() + "'");
    }

    private static boolean exceedsLong(Object value, boolean unsigned) {
        return (value instanceof BigDecimal || value instanceof Double)
                && Numbers.toDecimal((Number) value)
                                .setScale(0, RoundingMode.HALF_UP)
                                .toBigInteger()
                                .bitLength()
                        >= Long.SIZE + (unsigned ? 1 : 0);
    }

    private static Object adaptValue(Object value, ColumnType source, ColumnType target, ZoneId zone) {
        if (source.hasCollation() && target.kind().isBinary()) {
            return new Binary(
                    source.collation().getCharacterSet().encodeText(new Text(ValueFormat.toBytes(value, 0, zone))));
        }
        // Unlike a literal or a parameter, a stored binary string is always in the character set of the labels.
        if (value instanceof Binary
                && target.kind().isEnumOrSet()
                && ConversionVersion.getCurrent().isAtLeast(ConversionVersion.V3)) {
            return StringCoercion.toText(value, target, zone);
        }
        if (value instanceof EnumValue member && target.kind().isEnumOrSet() && target.kind() != source.kind()) {
            return member.label();
        }
        if (value instanceof BigDecimal number && target.kind().isInteger()) {
            return number.setScale(0, RoundingMode.HALF_UP);
        }
        if (value instanceof Double && target.kind().isString()) {
            Text text = ValueFormat.toText(value, 0, zone, true);
            return target.kind().isLargeObject() || text.bytes().length <= target.length() ? text : value;
        }
        if (target.kind().isNumeric()
                || (source.kind().isNumeric() && target.kind().isString())) {
            return value;
        }
        boolean passesThroughText = source.kind().isNumeric()
                || (source.kind().isTemporal() && !target.kind().isTemporal());
        return passesThroughText ? new Text(ValueFormat.toBytes(value, source.scale(), zone)) : value;
    }
}
