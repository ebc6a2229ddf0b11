package io.quorate.language.expression;

import io.quorate.language.json.JsonComparison;
import io.quorate.language.json.JsonValue;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.CollationKeys;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.Text;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Maps values to keys whose order, equality and hash code are those of SQL. */
public final class SortKeys {
    private SortKeys() {}

    /** Returns the key for SELECT DISTINCT and UNION, which need no order and so accept JSON values. */
    public static Expression createEqualityKey(Expression operand) {
        if (operand.getKind() != TypeKind.JSON) {
            return createKey(operand);
        }
        return operand.mapValue(ColumnType.of(TypeKind.LONGBLOB), (value, context) -> {
            JsonValue document = JsonValue.of((Text) value);
            ValueAccounting.reserveForBuffer(document.getByteLength(), context);
            return new Binary(document.createEqualityKey());
        });
    }

    /** Returns the key for ORDER BY, GROUP BY and aggregates. */
    public static Expression createKey(Expression operand) {
        Conversions.refuseJson(operand, "sorting and grouping JSON values");
        ColumnType type = operand.type();
        return switch (type.kind().getFamily()) {
            case TEXT -> {
                CollationKeys keys = CollationKeys.of(type.collation());
                yield operand.mapValue(ColumnType.of(TypeKind.LONGBLOB), (value, context) -> {
                            ValueAccounting.reserveForKey(value, type.collation(), context);
                            return new Binary(keys.getKey(((Text) value).bytes()));
                        })
                        .cacheIfConstant();
            }
            case ENUM -> operand.mapValue(ColumnType.BIGINT, (value, _) -> ((EnumValue) value).index());
            // Adding zero turns negative zero into zero.
            case FLOAT, DOUBLE ->
                operand.mapValue(ColumnType.DOUBLE, (value, _) -> ((Number) value).doubleValue() + 0.0);
            default -> operand;
        };
    }

    /** Compares two keys of one expression, or two exact numbers. NULL is the lowest. */
    public static int compareKeys(@Nullable Object left, @Nullable Object right) {
        if (left instanceof Long first && right instanceof Long second) {
            return Long.compare(first, second);
        }
        if (left instanceof Binary first && right instanceof Binary second) {
            return Arrays.compareUnsigned(first.bytes(), second.bytes());
        }
        if (left == null || right == null) {
            return Boolean.compare(left != null, right != null);
        }
        return switch (left) {
            case LocalDateTime dateTime -> dateTime.compareTo((LocalDateTime) right);
            case Double number -> number.compareTo((Double) right);
            case Number number -> Numbers.toDecimal(number).compareTo(Numbers.toDecimal((Number) right));
            case JsonValue json -> JsonComparison.compareValues(json, (JsonValue) right);
            case LocalDate date -> date.compareTo((LocalDate) right);
            case Instant instant -> instant.compareTo((Instant) right);
            default -> ((Duration) left).compareTo((Duration) right);
        };
    }
}
