package io.quorate.node.binlog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the session state in which MySQL gives the existing rows the initial values of added columns. */
final class InitialValues {
    /** Supplies the date if no column has one. MySQL takes a start time of 0 as unset. */
    private static final Instant EARLIEST_START_TIME = Instant.parse("2000-01-01T00:00:00Z");

    private InitialValues() {}

    /** A constant is printed in the zone of the statement, but an expression keeps its text. */
    static boolean dependsOnTimeZone(Column column) {
        boolean isTimestamp = column.type().kind() == TypeKind.TIMESTAMP;
        return switch (column.defaultValue()) {
            case ColumnDefault.CurrentTimestamp _ -> !isTimestamp;
            case ColumnDefault.Call _ -> true;
            case ColumnDefault.ConstantExpression _ -> column.type().kind().isTemporal();
            default -> false;
        };
    }

    /**
     * Returns a value of NOW() that reproduces the initial values of {@code columns}, or null if none depends on it. Each
     * value is the start time truncated to the precision of its column, so the latest one fits all.
     */
    static @Nullable Instant findStartTime(List<Column> addedColumns, ZoneId zone, boolean isVersion5) {
        List<Column> columns = addedColumns.stream()
                .map(column -> decodeInitialValue(column, isVersion5))
                .toList();
        // A FLOAT can round the time up, so it counts only if no other column has one.
        Instant exactTime = findCommonTime(
                columns.stream()
                        .filter(column -> !isVersion5 || column.type().kind() != TypeKind.FLOAT)
                        .toList(),
                zone);
        return exactTime != null ? exactTime : findCommonTime(columns, zone);
    }

    private static @Nullable Instant findCommonTime(List<Column> columns, ZoneId zone) {
        Instant datedTime = findLatestTime(
                columns.stream().filter(column -> column.type().kind() != TypeKind.TIME), zone, EARLIEST_START_TIME);
        return findLatestTime(columns.stream(), zone, datedTime == null ? EARLIEST_START_TIME : datedTime);
    }

    /** Turns the bytes of a time into the text or number that they hold. Release 0.3.0 has no event for such a UNIX_TIMESTAMP. */
    private static Column decodeInitialValue(Column column, boolean isVersion5) {
        if (column.initialValue() instanceof Binary binary
                && column.defaultValue() instanceof ColumnDefault.Call call
                && (isVersion5 || call.function() == ColumnDefault.Function.UNIX_TIMESTAMP)) {
            return column.withInitialValue(Text.of(new String(binary.bytes(), US_ASCII).replace("\0", "")));
        }
        return column;
    }

    private static @Nullable Instant findLatestTime(Stream<Column> columns, ZoneId zone, Instant earliestTime) {
        return columns.flatMap(column -> Stream.ofNullable(findStoredTime(column, zone, earliestTime))
                        .map(time -> time.minus(getMaxRoundingIncrease(column))))
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    /** A call with more fractional digits than its column is rounded instead, which can add half a unit. */
    private static Duration getMaxRoundingIncrease(Column column) {
        ColumnType type = column.type();
        boolean isRounded = column.defaultValue() instanceof ColumnDefault.Call call
                && call.scale() > type.scale()
                && type.kind().isTemporal()
                && type.kind() != TypeKind.DATE;
        return isRounded ? Duration.ofMillis(500).dividedBy(Math.powExact(10, type.scale())) : Duration.ZERO;
    }

    /** A time of day stands for its first occurrence from the second of {@code earliestTime} on. */
    private static @Nullable Instant findStoredTime(Column column, ZoneId zone, Instant earliestTime) {
        ColumnDefault.Function function = switch (column.defaultValue()) {
            case ColumnDefault.CurrentTimestamp _ -> ColumnDefault.Function.NOW;
            case ColumnDefault.Call call -> call.function();
            default -> null;
        };
        Object value = column.initialValue();
        if (function == null || value == null) {
            return null;
        }
        ZoneId valueZone = function == ColumnDefault.Function.UTC_TIMESTAMP ? ZoneOffset.UTC : zone;
        if (value instanceof Instant instant) {
            return instant.atZone(zone).withZoneSameLocal(valueZone).toInstant();
        }
        if (function == ColumnDefault.Function.UNIX_TIMESTAMP) {
            return Instant.ofEpochSecond(new BigDecimal(value.toString()).longValue());
        }
        if (value instanceof Duration timeOfDay) {
            ZonedDateTime earliest =
                    earliestTime.truncatedTo(ChronoUnit.SECONDS).atZone(valueZone);
            ZonedDateTime time = earliest.with(LocalTime.MIDNIGHT.plus(timeOfDay));
            return function == ColumnDefault.Function.CURDATE
                    ? null
                    : (time.isBefore(earliest) ? time.plusDays(1) : time).toInstant();
        }
        LocalDateTime time = Temporals.toDateTime(value, zone);
        return time == null ? null : time.atZone(valueZone).toInstant();
    }
}
