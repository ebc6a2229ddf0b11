package io.quorate.schema.value;

import static java.util.Objects.requireNonNull;

import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The notes that MySQL gives when it stores a value without digits, spaces or fields that its column lacks. */
public final class CoercionNotes {
    private CoercionNotes() {}

    /** Returns whether {@link #findNote} can give a note for a value of type {@code source}. */
    public static boolean mayGiveNote(ColumnType source, ColumnType target) {
        TypeKind from = source.kind();
        return switch (target.kind().getFamily()) {
            case DECIMAL -> from.isFloatingPoint() || from.isString() || source.scale() > target.scale();
            case DATE -> from != TypeKind.DATE;
            case TIME -> !from.isTemporal();
            case TEXT ->
                target.kind() != TypeKind.CHAR
                        && from.isString()
                        && !ColumnConversion.changesOnlyLength(source, target)
                        && (target.getMaxByteLength() < source.getMaxByteLength()
                                || (target.kind() == TypeKind.VARCHAR
                                        && (from.isLargeObject() || target.length() < source.length())));
            default -> false;
        };
    }

    /** Returns the note for {@code value}, which was coerced to {@code stored} without an error, or null. */
    public static @Nullable SqlException findNote(
            Object value, Object stored, Column column, ZoneId zone, long rowNumber) {
        if (!isShortened(value, stored, column.type().kind(), zone)) {
            return null;
        }
        List<SqlException> notes = new ArrayList<>(1);
        CoercionErrors errors = new CoercionErrors(column, rowNumber, notes::add);
        if (!column.type().kind().isTemporal()) {
            errors.reportTruncation();
        } else {
            boolean isDateTime = value instanceof LocalDateTime || value instanceof Instant;
            errors.reportIncorrectValue(
                    column.type().kind().getSqlName(), isDateTime ? roundToSeconds(value, zone) : value);
        }
        return notes.getFirst();
    }

    private static boolean isShortened(Object value, Object stored, TypeKind kind, ZoneId zone) {
        return switch (kind.getFamily()) {
            case DECIMAL -> toDecimal(value, zone).compareTo((BigDecimal) stored) != 0;
            case DATE ->
                !(value instanceof LocalDate)
                        && roundToSeconds(value, zone).toLocalTime().toSecondOfDay() != 0;
            case TIME -> hasDate(value, zone);
            case TEXT ->
                kind != TypeKind.CHAR
                        && value instanceof Text text
                        && text.bytes().length > ((Text) stored).bytes().length;
            default -> false;
        };
    }

    private static BigDecimal toDecimal(Object value, ZoneId zone) {
        return switch (value) {
            case Number number -> Numbers.toDecimal(number);
            case EnumValue member -> BigDecimal.valueOf(member.index());
            case Text _, Binary _ ->
                NumericText.parse(ValueFormat.format(value, 0, zone)).value();
            default -> Temporals.toNumber(value, ColumnType.MAX_TEMPORAL_SCALE, zone);
        };
    }

    private static LocalDateTime roundToSeconds(Object value, ZoneId zone) {
        return Temporals.roundDateTime(requireNonNull(Temporals.toDateTime(value, zone)), 0);
    }

    /** A string or number has a date if it gives the same time of day as a TIME and as a DATETIME. */
    private static boolean hasDate(Object value, ZoneId zone) {
        if (!(value instanceof Number || value instanceof Text || value instanceof Binary)) {
            return false;
        }
        LocalDateTime dateTime;
        try {
            dateTime = Temporals.toDateTime(value, zone);
        } catch (SqlException _) {
            // A time such as 10:00:00 reads as an unsupported date with a zero month.
            return false;
        }
        return dateTime != null
                && Duration.ofNanos(dateTime.toLocalTime().toNanoOfDay()).equals(Temporals.toTime(value, zone));
    }
}
