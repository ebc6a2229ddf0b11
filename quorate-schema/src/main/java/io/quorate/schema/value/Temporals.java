package io.quorate.schema.value;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.SqlException;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.value.TemporalScanner.Prefix;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.time.zone.ZoneOffsetTransition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * MySQL's conversions to and from dates and times. A zero date, or one with a zero month or day, is invalid. Before
 * {@link ConversionVersion#V3}, strings are read with the patterns of this class instead of {@link TemporalScanner}.
 */
public final class Temporals {
    public static final Duration MAX_TIME = Duration.ofHours(839).minusSeconds(1);
    public static final int MAX_YEAR = 9999;

    private static final Pattern DELIMITED_DATE_TIME = Pattern.compile(
            "(\\d{1,4})\\p{Punct}++(\\d{1,4})\\p{Punct}++(\\d{1,4}+)"
                    + "(?:(?:T|[\\s\\p{Punct}]++)(\\d{1,4}+)(?:\\p{Punct}++(\\d{1,4}+)(?:\\p{Punct}++(\\d{1,4}+)(?:\\.(\\d*+))?)?)?)?");
    private static final Pattern DATE_TIME_BEFORE_LETTERS =
            Pattern.compile(DELIMITED_DATE_TIME.pattern() + " ?\\p{Alpha}++");
    private static final Pattern DATE_TIME_WITH_OFFSET =
            Pattern.compile("(.{8,10}[ T]\\d\\d?:\\d\\d:\\d\\d(?:\\.\\d*+)?)(" + TemporalScanner.OFFSET + ")");
    private static final String COMPACT_FIELDS =
            "(\\d\\d)(\\d\\d?+)T?(\\d\\d?+)?(\\d\\d?+)?(?:(\\d\\d?+)(?:\\.(\\d*+))?)?";
    private static final Pattern COMPACT_DATE_TIME = Pattern.compile("(\\d{4})" + COMPACT_FIELDS);
    private static final Pattern COMPACT_DATE_TIME_WITHOUT_CENTURY = Pattern.compile("(\\d\\d)" + COMPACT_FIELDS);
    private static final Pattern PARTLY_DELIMITED_DATE = Pattern.compile("\\s*+\\d{3,}+(?:\\.\\d++)++\\s*+");
    private static final Pattern DELIMITED_TIME =
            Pattern.compile("(-)?(?:(\\d{1,9})\\s++)?(\\d{1,9})(?::(\\d{1,9})(?::(\\d{1,9}))?)?(?:\\.(\\d*+))?");
    private static final Pattern COMPACT_TIME = Pattern.compile("-?(?:\\d{1,9}(?:\\.\\d*+)?|\\.\\d++)");

    /** A string of this length or more is first read as a date and time where a time is expected. */
    static final int MIN_DATE_TIME_LENGTH = 12;

    private static final BigDecimal MIN_DATE_TIME_NUMBER = BigDecimal.valueOf(10_000_000_000L);
    private static final BigDecimal MAX_DATE_TIME_NUMBER = BigDecimal.valueOf(99_999_999_999_999L);
    private static final BigDecimal END_TIME_NUMBER = BigDecimal.valueOf(838_59_60);
    private static final long OVERFLOWING_TIME_DIGITS = 839_00_00;
    private static final int NANO_DIGITS = 9;

    private Temporals() {}

    /** Converts any value to a date and time, or returns null if it is invalid. A TIME is taken on the current date. */
    public static @Nullable LocalDateTime toDateTime(Object value, ZoneId zone) {
        return switch (value) {
            case LocalDateTime dateTime -> dateTime;
            case LocalDate date -> date.atStartOfDay();
            case Instant instant -> LocalDateTime.ofInstant(instant, zone);
            case Duration time -> LocalDate.now(zone).atStartOfDay().plus(time);
            case Number number -> convertNumberToDateTime(Numbers.toDecimal(number));
            default -> parseDateTimeInZone(ValueFormat.format(value, 0, zone), zone);
        };
    }

    /** Converts a date and time that ends with an offset, such as +02:00, to {@code zone}. */
    private static @Nullable LocalDateTime parseDateTimeInZone(String text, ZoneId zone) {
        Prefix<LocalDateTime> prefix = scanDateTime(text);
        return prefix != null && prefix.isComplete() ? applyOffset(prefix, zone) : null;
    }

    private static LocalDateTime applyOffset(Prefix<LocalDateTime> prefix, ZoneId zone) {
        ZoneOffset offset = prefix.offset();
        return offset == null
                ? prefix.value()
                : LocalDateTime.ofInstant(prefix.value().toInstant(offset), zone);
    }

    /**
     * Returns the offset of {@code zone} at the instant that {@code value} names, or {@code zone} itself for a local time.
     * A local time can occur twice, so only the offset leads from {@link #toDateTime} back to that instant.
     */
    public static ZoneId resolveZone(Object value, ZoneId zone) {
        if (value instanceof Instant instant) {
            return zone.getRules().getOffset(instant);
        }
        if (value instanceof Temporal
                || value instanceof Duration
                || value instanceof Number
                || zone.getRules().isFixedOffset()
                || !ConversionVersion.getCurrentOrStatementVersion().isAtLeast(ConversionVersion.V5)) {
            return zone;
        }
        Prefix<LocalDateTime> prefix = scanDateTime(ValueFormat.format(value, 0, zone));
        ZoneOffset offset = prefix == null ? null : prefix.offset();
        return prefix == null || offset == null
                ? zone
                : zone.getRules().getOffset(prefix.value().toInstant(offset));
    }

    private static boolean usesScanner() {
        return ConversionVersion.getCurrentOrStatementVersion().isAtLeast(ConversionVersion.V3);
    }

    private static @Nullable Prefix<LocalDateTime> scanDateTime(String text) {
        if (usesScanner()) {
            return TemporalScanner.scanDateTime(text);
        }
        LocalDateTime whole = buildDateTime(matchDateTime(text.strip()));
        if (whole != null) {
            return new Prefix<>(whole, true, null);
        }
        Matcher parts = DATE_TIME_WITH_OFFSET.matcher(text);
        LocalDateTime local =
                parts.matches() ? buildDateTime(matchDateTime(parts.group(1).strip())) : null;
        if (local != null) {
            return new Prefix<>(local, true, ZoneOffset.of(parts.group(2)));
        }
        Matcher fields = DATE_TIME_BEFORE_LETTERS.matcher(text.strip());
        LocalDateTime beforeLetters = fields.matches() ? buildDateTime(fields) : null;
        return beforeLetters == null ? null : new Prefix<>(beforeLetters, false, null);
    }

    /** Returns whether {@code text}, which may also be a time, starts with a date. */
    public static boolean startsWithDate(String text) {
        return text.strip().indexOf('-') > 0 || (usesScanner() && TemporalScanner.hasDateBeforeTime(text));
    }

    /** Returns whether a time follows the valid date that {@code text} starts with. */
    public static boolean hasTimeAfterDate(String text) {
        return usesScanner()
                ? TemporalScanner.hasTimeAfterDate(text)
                : text.strip().length() > "YYYY-MM-DD".length();
    }

    /** Returns whether {@code text} is a date and time that ends with an offset. */
    public static boolean hasOffset(String text) {
        Prefix<LocalDateTime> prefix = scanDateTime(text);
        return (prefix != null && prefix.offset() != null)
                || DATE_TIME_WITH_OFFSET.matcher(text).matches();
    }

    /** Returns whether {@code text} is a date and time that ends with an offset which changes it in {@code zone}. */
    public static boolean hasOtherOffset(String text, ZoneId zone) {
        Prefix<LocalDateTime> prefix = scanDateTime(text);
        return prefix != null && !prefix.value().equals(applyOffset(prefix, zone));
    }

    /** Parses the date and optional time that other text follows, such as " +0000 UTC", or returns null. */
    public static @Nullable LocalDateTime parseDateTimeBeforeText(String text) {
        Prefix<LocalDateTime> prefix = scanDateTime(text);
        return prefix == null ? null : prefix.value();
    }

    /** Parses the time that other text follows, or returns null. */
    public static @Nullable Duration parseTimeBeforeText(String text) {
        Prefix<Duration> prefix = TemporalScanner.scanTime(text);
        return prefix == null ? null : prefix.value();
    }

    /** Returns the first instant whose time in {@code zone} is not before {@code dateTime}, which a transition can skip. */
    public static Instant toInstant(LocalDateTime dateTime, ZoneId zone) {
        ZoneOffsetTransition transition = zone.getRules().getTransition(dateTime);
        return transition != null && transition.isGap()
                ? transition.getInstant()
                : dateTime.atZone(zone).toInstant();
    }

    /** Converts any value to a time, which can exceed {@link #MAX_TIME}, or returns null if it is invalid. */
    public static @Nullable Duration toTime(Object value, ZoneId zone) {
        if (value instanceof Duration time) {
            return time;
        }
        if (value instanceof Number number) {
            return convertNumberToTime(Numbers.toDecimal(number));
        }
        return value instanceof Temporal
                ? getTimeOfDay(toDateTime(value, zone))
                : parseTime(ValueFormat.format(value, 0, zone));
    }

    /** Throws error 1235 if MySQL might read a prefix of {@code invalidValue} as a time. */
    public static void refusePartialTime(Object invalidValue) {
        String text = ValueFormat.format(invalidValue, 0, ZoneOffset.UTC);
        Matcher fields = DELIMITED_TIME.matcher(text.strip());
        if ((fields.find() && !fields.matches()) || (usesScanner() && TemporalScanner.scanTime(text) != null)) {
            throw SqlException.unsupported(
                    "reading a prefix of " + ValueFormat.describeValue(invalidValue, 0) + " as a time");
        }
    }

    /**
     * Returns a temporal value as the number YYYYMMDD, hhmmss or YYYYMMDDhhmmss with {@code scale} fractional digits.
     */
    public static BigDecimal toNumber(Object value, int scale, ZoneId zone) {
        String text = ValueFormat.format(value, scale, zone);
        return new BigDecimal(text.charAt(0)
                + text.substring(1).replace("-", "").replace(":", "").replace(" ", ""));
    }

    /** Parses a date with an optional time, or returns null if {@code text} is not one. */
    public static @Nullable LocalDateTime parseDateTime(String text) {
        Prefix<LocalDateTime> prefix = scanDateTime(text);
        return prefix != null && prefix.isWholeLocalValue() ? prefix.value() : null;
    }

    /** Throws error 1235 for a {@code text} such as "127.5", in which MySQL finds the date 2012-07-05. */
    public static void refusePartlyDelimitedDate(String text) {
        if (PARTLY_DELIMITED_DATE.matcher(text).matches()) {
            throw SqlException.unsupported("reading " + ValueFormat.describeValue(text, 0) + " as a date");
        }
    }

    private static @Nullable Matcher matchDateTime(String text) {
        Matcher delimited = DELIMITED_DATE_TIME.matcher(text);
        if (delimited.matches()) {
            return delimited;
        }
        int length = text.contains(".") ? text.indexOf('.') : text.length();
        Matcher compact =
                (length == 8 || length >= 14 ? COMPACT_DATE_TIME : COMPACT_DATE_TIME_WITHOUT_CENTURY).matcher(text);
        return compact.matches() ? compact : null;
    }

    /** Returns the year from 1970 to 2069 that ends with {@code twoDigitYear}. */
    public static int addCentury(int twoDigitYear) {
        return twoDigitYear + (twoDigitYear < 70 ? 2000 : 1900);
    }

    private static @Nullable LocalDateTime buildDateTime(@Nullable Matcher fields) {
        if (fields == null) {
            return null;
        }
        int year = parseField(fields, 1);
        if (fields.group(1).length() == 2) {
            year = addCentury(year);
        }
        try {
            return LocalDateTime.of(
                    year,
                    parseField(fields, 2),
                    parseField(fields, 3),
                    parseField(fields, 4),
                    parseField(fields, 5),
                    parseField(fields, 6),
                    parseNanos(fields.group(7)));
        } catch (DateTimeException e) {
            return null;
        }
    }

    /** Parses a time, which can exceed {@link #MAX_TIME}, or returns null if {@code text} is not one. */
    public static @Nullable Duration parseTime(String text) {
        if (usesScanner()) {
            Prefix<Duration> prefix = TemporalScanner.scanTime(text);
            return prefix != null && prefix.isWholeLocalValue() ? prefix.value() : null;
        }
        String stripped = text.strip();
        Matcher dateTime = stripped.length() < MIN_DATE_TIME_LENGTH ? null : matchDateTime(stripped);
        if (dateTime != null && (stripped.contains(" ") || !dateTime.pattern().equals(DELIMITED_DATE_TIME))) {
            return getTimeOfDay(buildDateTime(dateTime));
        }
        if (COMPACT_TIME.matcher(stripped).matches()) {
            return convertNumberToTime(NumericText.parse(stripped).value());
        }
        Matcher fields = DELIMITED_TIME.matcher(stripped);
        if (!fields.matches()) {
            return null;
        }
        long hours = parseField(fields, 2) * 24L + parseField(fields, 3);
        return buildTime(
                fields.group(1) != null,
                hours,
                parseField(fields, 4),
                parseField(fields, 5),
                parseNanos(fields.group(6)));
    }

    /** Truncates to {@code scale} fractional digits, as CURRENT_TIMESTAMP does. */
    public static Instant truncateInstant(Instant instant, int scale) {
        long unit = Math.powExact(10L, NANO_DIGITS - scale);
        return Instant.ofEpochSecond(instant.getEpochSecond(), instant.getNano() / unit * unit);
    }

    /** Rounds to {@code scale} fractional digits, half up. */
    public static LocalDateTime roundDateTime(LocalDateTime dateTime, int scale) {
        long nanos = dateTime.toLocalTime().toNanoOfDay();
        return dateTime.plusNanos(roundNanos(nanos, scale) - nanos);
    }

    /** Rounds to {@code scale} fractional digits, half away from zero. */
    public static Duration roundTime(Duration time, int scale) {
        if (time.isNegative()) {
            return roundTime(time.negated(), scale).negated();
        }
        return Duration.ofSeconds(time.toSeconds(), roundNanos(time.toNanosPart(), scale));
    }

    /** Rounds to microseconds and then to {@code scale}, as MySQL does. */
    private static long roundNanos(long nanos, int scale) {
        long unit = Math.powExact(10L, ColumnType.MAX_TEMPORAL_SCALE - scale);
        return ((nanos + 500) / 1_000 + unit / 2) / unit * unit * 1_000;
    }

    private static @Nullable LocalDateTime convertNumberToDateTime(BigDecimal number) {
        if (number.signum() <= 0 || number.compareTo(MAX_DATE_TIME_NUMBER) > 0) {
            return null;
        }
        String digits = Long.toString(number.longValue());
        int length = IntStream.of(6, 8, 12, 14)
                .filter(candidate -> candidate >= digits.length())
                .findFirst()
                .orElseThrow();
        LocalDateTime dateTime = parseDateTime("0".repeat(length - digits.length()) + digits);
        long nanos = getFractionNanos(number);
        return dateTime == null || (length < MIN_DATE_TIME_LENGTH && nanos != 0) ? null : dateTime.plusNanos(nanos);
    }

    private static @Nullable Duration convertNumberToTime(BigDecimal number) {
        LocalDateTime dateTime = number.compareTo(MIN_DATE_TIME_NUMBER) >= 0 ? convertNumberToDateTime(number) : null;
        if (dateTime != null) {
            return getTimeOfDay(dateTime);
        }
        long digits = number.abs().compareTo(END_TIME_NUMBER) < 0 ? number.abs().longValue() : OVERFLOWING_TIME_DIGITS;
        return buildTime(
                number.signum() < 0, digits / 10_000, digits / 100 % 100, digits % 100, getFractionNanos(number.abs()));
    }

    static @Nullable Duration buildTime(boolean negative, long hours, long minutes, long seconds, long nanos) {
        if (minutes > 59 || seconds > 59) {
            return null;
        }
        Duration time = Duration.ofSeconds(hours * 3600 + minutes * 60 + seconds, nanos);
        return negative ? time.negated() : time;
    }

    static @Nullable Duration getTimeOfDay(@Nullable LocalDateTime dateTime) {
        return dateTime == null ? null : Duration.ofNanos(dateTime.toLocalTime().toNanoOfDay());
    }

    private static long getFractionNanos(BigDecimal number) {
        return number.remainder(BigDecimal.ONE).movePointRight(NANO_DIGITS).longValue();
    }

    private static int parseField(Matcher fields, int group) {
        return Integer.parseInt(requireNonNullElse(fields.group(group), "0"));
    }

    private static int parseNanos(@Nullable String fraction) {
        return fraction == null ? 0 : Integer.parseInt(fraction + "0".repeat(NANO_DIGITS), 0, NANO_DIGITS, 10);
    }
}
