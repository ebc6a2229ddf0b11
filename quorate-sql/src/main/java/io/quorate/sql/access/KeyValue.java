package io.quorate.sql.access;

import static java.util.Objects.requireNonNull;

import io.quorate.language.expression.SortKeys;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.CollationKeys;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * The value of a column's type that is nearest to a comparison operand: no value of the type lies between them.
 *
 * @param order negative, zero or positive as {@code value} is below, equal to or above the operand
 */
record KeyValue(Object value, int order) {
    private static final BigDecimal MIN_INTEGER = BigDecimal.valueOf(Long.MIN_VALUE);
    private static final BigDecimal MAX_INTEGER = Numbers.toDecimal(Numbers.fromUnsigned(-1));
    private static final BigDecimal DECIMAL_BOUND = BigDecimal.TEN.pow(ColumnType.MAX_DECIMAL_PRECISION);

    static KeyValue of(Object operand, ColumnType type, ZoneId zone) {
        return switch (type.kind().getFamily()) {
            case INTEGER ->
                operand instanceof Long
                        ? new KeyValue(operand, 0)
                        : convertToInteger(Numbers.toDecimal((Number) operand));
            case DECIMAL -> convertToDecimal(Numbers.toDecimal((Number) operand), type.scale());
            case FLOAT -> {
                double exact = ((Number) operand).doubleValue();
                float nearest = Math.clamp((float) exact, -Float.MAX_VALUE, Float.MAX_VALUE);
                yield new KeyValue(nearest, Double.compare(nearest, exact));
            }
            case DOUBLE -> new KeyValue(((Number) operand).doubleValue(), 0);
            case DATE -> {
                LocalDateTime dateTime = (LocalDateTime) operand;
                yield new KeyValue(dateTime.toLocalDate(), LocalTime.MIDNIGHT.compareTo(dateTime.toLocalTime()));
            }
            case DATETIME, TIMESTAMP -> {
                if (operand instanceof Instant exact) {
                    yield of(LocalDateTime.ofInstant(exact, ZoneOffset.UTC), type, ZoneOffset.UTC);
                }
                LocalDateTime rounded = Temporals.roundDateTime((LocalDateTime) operand, type.scale());
                if (type.kind() == TypeKind.DATETIME) {
                    yield new KeyValue(rounded, SortKeys.compareKeys(rounded, operand));
                }
                Instant instant = Temporals.toInstant(rounded, zone);
                yield new KeyValue(instant, SortKeys.compareKeys(LocalDateTime.ofInstant(instant, zone), operand));
            }
            case TIME -> {
                Duration rounded = Temporals.roundTime((Duration) operand, type.scale());
                yield new KeyValue(rounded, SortKeys.compareKeys(rounded, operand));
            }
            case ENUM ->
                type.kind() == TypeKind.SET ? findSet((Text) operand, type, zone) : findMember((Text) operand, type);
            case TEXT, BINARY, JSON -> new KeyValue(operand, 0);
        };
    }

    private static KeyValue convertToInteger(BigDecimal exact) {
        BigDecimal nearest = exact.max(MIN_INTEGER).min(MAX_INTEGER).setScale(0, RoundingMode.DOWN);
        return new KeyValue(Numbers.narrowInteger(nearest.unscaledValue()), nearest.compareTo(exact));
    }

    private static KeyValue convertToDecimal(BigDecimal exact, int scale) {
        BigDecimal bound = DECIMAL_BOUND.movePointLeft(scale);
        BigDecimal nearest = exact.max(bound.negate()).min(bound).setScale(scale, RoundingMode.DOWN);
        return new KeyValue(nearest, nearest.compareTo(exact));
    }

    /** An ENUM column is only searched for equality, so any nonzero order stands for an unknown label. */
    private static KeyValue findMember(Text label, ColumnType type) {
        CollationKeys keys = CollationKeys.of(type.collation());
        int index = type.enumValues().size();
        while (index > 0 && keys.compare(EnumValue.of(type, index).label().bytes(), label.bytes()) != 0) {
            index--;
        }
        EnumValue member = EnumValue.of(type, index);
        return new KeyValue(member, keys.compare(member.label().bytes(), label.bytes()));
    }

    /** Like {@link #findMember}. Members in another order than that of the type equal no value. */
    private static KeyValue findSet(Text list, ColumnType type, ZoneId zone) {
        EnumValue set = (EnumValue)
                requireNonNull(Coercion.coerceIgnoringErrors(list, Column.of(0, "key", type, false), zone, 0, _ -> {}));
        return new KeyValue(
                set, CollationKeys.of(type.collation()).compare(set.label().bytes(), list.bytes()));
    }
}
