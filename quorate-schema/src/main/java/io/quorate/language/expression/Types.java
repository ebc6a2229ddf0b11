package io.quorate.language.expression;

import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** MySQL's rules for the types and collations of computed values. */
public final class Types {
    public static final int MAX_VARCHAR_LENGTH = 16_383;
    /** MySQL computes decimals in groups of this many digits. */
    public static final int DIGIT_GROUP_SIZE = 9;

    public static final int MAX_DIGIT_GROUP_COUNT = 9;

    private static final int MAX_SCALAR_TEXT_LENGTH = 67;

    /** The kinds whose common type with FLOAT is always DOUBLE. */
    private static final Set<TypeKind> NEEDS_DOUBLE = Set.of(TypeKind.INT, TypeKind.DECIMAL, TypeKind.DOUBLE);

    private Types() {}

    public static boolean isStringLike(ColumnType type) {
        return !type.kind().isNumeric() && !type.kind().isTemporal();
    }

    /** Returns a string type for {@code length} characters. */
    public static ColumnType createStringType(long length, Collation collation) {
        boolean binary = collation == Collation.BINARY;
        return (length > MAX_VARCHAR_LENGTH
                        ? ColumnType.of(binary ? TypeKind.LONGBLOB : TypeKind.LONGTEXT)
                        : ColumnType.of(binary ? TypeKind.VARBINARY : TypeKind.VARCHAR, (int) length, 0))
                .withCollation(collation);
    }

    public static ColumnType createDecimalType(int integerDigits, int scale) {
        int limitedScale = Math.clamp(scale, 0, ColumnType.MAX_DECIMAL_SCALE);
        return ColumnType.ofDecimal(
                Math.clamp((long) Math.max(integerDigits, 0) + limitedScale, 1, ColumnType.MAX_DECIMAL_PRECISION),
                limitedScale);
    }

    public static int countDigitGroups(BigDecimal value) {
        return Math.ceilDiv(Math.max(0, value.precision() - value.scale()), DIGIT_GROUP_SIZE)
                + Math.ceilDiv(Math.max(0, value.scale()), DIGIT_GROUP_SIZE);
    }

    public static int getIntegerDigits(ColumnType type) {
        return type.getPrecision() - type.scale();
    }

    /** Returns an upper bound of the number of characters in the text of a value. */
    public static long getTextLength(ColumnType type) {
        if (type.kind().isLargeObject()) {
            return type.getMaxByteLength();
        }
        return type.kind().isString()
                ? type.length()
                : type.kind().isEnumOrSet() ? type.getMaxLabelLength() : MAX_SCALAR_TEXT_LENGTH;
    }

    /** Returns the fractional second digits of a value of {@code type} after its conversion to a time. */
    public static int getTemporalScale(ColumnType type) {
        return type.kind().isTemporal() || type.kind().isExactNumeric()
                ? Math.min(type.scale(), ColumnType.MAX_TEMPORAL_SCALE)
                : ColumnType.MAX_TEMPORAL_SCALE;
    }

    /** Returns the type of a literal; NULL is an empty byte string. */
    public static ColumnType inferLiteralType(@Nullable Object value, Collation collation) {
        return switch (value) {
            case null -> createStringType(0, Collation.BINARY);
            case Long number ->
                ColumnType.ofComputedInteger(BigDecimal.valueOf(number).precision(), false);
            case BigInteger _ -> ColumnType.BIGINT_UNSIGNED;
            case BigDecimal decimal ->
                createDecimalType(Math.max(decimal.precision() - decimal.scale(), 1), decimal.scale());
            case Float _ -> ColumnType.of(TypeKind.FLOAT);
            case Double _ -> ColumnType.DOUBLE;
            case Text text -> createStringType(text.countCharacters(), collation);
            case Binary binary -> createStringType(binary.bytes().length, Collation.BINARY);
            case LocalDate _ -> ColumnType.DATE;
            case Duration _ -> ColumnType.of(TypeKind.TIME, 0, getValueScale(value));
            case LocalDateTime _ -> ColumnType.of(TypeKind.DATETIME, 0, getValueScale(value));
            case Instant _ -> ColumnType.of(TypeKind.TIMESTAMP, 0, ColumnType.MAX_TEMPORAL_SCALE);
            default -> throw new IllegalArgumentException("value has no SQL type: class=" + value.getClass());
        };
    }

    /** Returns a type that holds every value with the same class and {@linkplain #getValueScale scale}. */
    static ColumnType inferParameterType(@Nullable Object value, Collation collation) {
        return switch (value) {
            case Long _ -> ColumnType.BIGINT;
            case Text _ -> createStringType(MAX_VARCHAR_LENGTH, collation);
            case Binary _ -> createStringType(MAX_VARCHAR_LENGTH, Collation.BINARY);
            case BigDecimal decimal -> createDecimalType(ColumnType.MAX_DECIMAL_PRECISION, decimal.scale());
            case null, default -> inferLiteralType(value, collation);
        };
    }

    static int getValueScale(@Nullable Object value) {
        if (value instanceof BigDecimal decimal) {
            return decimal.scale();
        }
        boolean hasFraction = (value instanceof LocalDateTime dateTime && dateTime.get(ChronoField.NANO_OF_SECOND) != 0)
                || (value instanceof Duration time && time.toNanosPart() != 0);
        return hasFraction ? ColumnType.MAX_TEMPORAL_SCALE : 0;
    }

    /** Returns the type that holds the values of all {@code alternatives}, as for CASE and UNION. */
    public static ColumnType findCommonType(
            List<Expression> alternatives, Collation connectionCollation, String operation) {
        alternatives.forEach(operand -> Conversions.refuseBitOrYear(operand, "a result of " + operation));
        List<ColumnType> types = alternatives.stream()
                .filter(operand -> !operand.isNullLiteral())
                .map(Expression::type)
                .distinct()
                .toList();
        if (types.isEmpty()) {
            return alternatives.getFirst().type();
        }
        if (types.size() == 1 && !types.getFirst().hasCollation()) {
            return types.getFirst();
        }
        int scale = types.stream().mapToInt(ColumnType::scale).max().orElseThrow();
        if (types.stream().allMatch(type -> type.kind().isNumeric())) {
            return findCommonNumericType(types, scale);
        }
        if (types.stream().allMatch(type -> type.kind().isTemporal())) {
            boolean sameKind = types.stream().map(ColumnType::kind).distinct().count() == 1;
            return ColumnType.of(sameKind ? types.getFirst().kind() : TypeKind.DATETIME, 0, scale);
        }
        return createStringType(
                types.stream().mapToLong(Types::getTextLength).max().orElseThrow(),
                CollationRules.mergeCollations(alternatives, connectionCollation, operation));
    }

    private static ColumnType findCommonNumericType(List<ColumnType> types, int scale) {
        if (types.stream().anyMatch(type -> type.kind().isFloatingPoint())) {
            // MySQL's rule for BIGINT and FLOAT depends on their order.
            boolean hasEarlierBigint = types.stream()
                    .takeWhile(type -> type.kind() != TypeKind.FLOAT)
                    .anyMatch(type -> type.kind() == TypeKind.BIGINT);
            return hasEarlierBigint || types.stream().anyMatch(type -> NEEDS_DOUBLE.contains(type.kind()))
                    ? ColumnType.DOUBLE
                    : ColumnType.of(TypeKind.FLOAT);
        }
        int integerDigits =
                types.stream().mapToInt(Types::getIntegerDigits).max().orElseThrow();
        if (types.stream().allMatch(type -> type.kind().isInteger())) {
            boolean unsigned = types.stream().allMatch(ColumnType::unsigned);
            ColumnType widest = Collections.max(
                    types, Comparator.comparingInt(type -> type.kind().getByteWidth()));
            if (widest.kind() != TypeKind.BIGINT && (unsigned || types.stream().noneMatch(ColumnType::unsigned))) {
                return widest;
            }
            if (unsigned || types.stream().noneMatch(type -> type.kind() == TypeKind.BIGINT && type.unsigned())) {
                return ColumnType.ofComputedInteger(integerDigits, unsigned);
            }
        }
        return createDecimalType(integerDigits, scale);
    }
}
