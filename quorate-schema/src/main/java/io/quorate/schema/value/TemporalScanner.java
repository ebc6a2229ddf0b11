package io.quorate.schema.value;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the date or time that a string starts with, by MySQL's rules for delimiters and white space. */
public final class TemporalScanner {
    /**
     * @param isComplete whether only white space follows {@code value}
     * @param offset the time zone offset with which the string ends
     */
    record Prefix<T>(T value, boolean isComplete, @Nullable ZoneOffset offset) {
        boolean isWholeLocalValue() {
            return isComplete && offset == null;
        }
    }

    static final Pattern OFFSET = Pattern.compile("(?!-00:00)[-+](?:0\\d|1[0-3]):[0-5]\\d|\\+14:00");

    private static final int YEAR = 0;
    private static final int MONTH = 1;
    private static final int DAY = 2;
    private static final int HOUR = 3;
    private static final int MINUTE = 4;
    private static final int SECOND = 5;
    private static final int END = -1;
    private static final long MAX_FIELD_VALUE = 0xFFFF_FFFFL;

    private final String text;
    private final long[] fields = new long[SECOND + 1];
    private int position;
    private int nanos;
    private int fractionDigitCount;
    private boolean hasDay;
    private boolean hasHour;
    private boolean hasDelimiter;
    private boolean hasSpaceAfterDay;
    private @Nullable ZoneOffset offset;

    private TemporalScanner(String text, int start) {
        this.text = text;
        position = start;
        skipSpaces();
    }

    /** Returns null unless {@code text} starts with a valid date. */
    static @Nullable Prefix<LocalDateTime> scanDateTime(String text) {
        TemporalScanner scanner = new TemporalScanner(text, 0);
        return scanner.readDateTimeFields() ? scanner.createPrefix(scanner.buildDateTime()) : null;
    }

    /** Returns null unless {@code text} starts with a valid time, which can exceed {@link Temporals#MAX_TIME}. */
    static @Nullable Prefix<Duration> scanTime(String text) {
        TemporalScanner scanner = new TemporalScanner(text, 0);
        boolean negative = scanner.skipCharacter('-');
        TemporalScanner date = scanner.scanLeadingDateTime();
        return date == null
                ? scanner.createPrefix(scanner.readTime(negative))
                : date.createPrefix(Temporals.getTimeOfDay(date.buildDateTime()));
    }

    /** Returns whether {@link #scanTime} reads {@code text} as a date and time. */
    public static boolean hasDateBeforeTime(String text) {
        TemporalScanner scanner = new TemporalScanner(text, 0);
        scanner.skipCharacter('-');
        return scanner.scanLeadingDateTime() != null;
    }

    /** Returns whether an hour follows the date that {@code text} starts with. */
    static boolean hasTimeAfterDate(String text) {
        TemporalScanner scanner = new TemporalScanner(text, 0);
        return scanner.readDateTimeFields() && scanner.hasHour;
    }

    /** Counts the digits of the fractional seconds of the date and time that {@code text} starts with. */
    public static int countFractionDigits(String text) {
        TemporalScanner scanner = new TemporalScanner(text, 0);
        return scanner.readDateTimeFields() ? scanner.fractionDigitCount : 0;
    }

    /** Returns whether {@code text} starts with a date that is valid but for a zero month or day, if it has one. */
    public static boolean hasDateFields(String text) {
        TemporalScanner scanner = new TemporalScanner(text, 0);
        return scanner.readDateTimeFields() && scanner.buildWithoutZeroFields() != null;
    }

    /** Returns what MySQL stores in a TIME column for a date and time with a zero month or day, or null for other text. */
    static @Nullable Duration parseTimeAfterZeroDate(String text) {
        TemporalScanner scanner = new TemporalScanner(text, 0);
        scanner.skipCharacter('-');
        TemporalScanner date = scanner.scanLeadingDateTime();
        if (date == null || (date.fields[MONTH] != 0 && date.fields[DAY] != 0)) {
            return null;
        }
        long dayCount = date.fields[DAY];
        Prefix<Duration> time = date.createPrefix(Temporals.getTimeOfDay(date.buildWithoutZeroFields()));
        return time != null && time.isWholeLocalValue() ? time.value().plusDays(dayCount) : null;
    }

    /** Replaces a zero month or day by 1, and returns null if the fields are still invalid. */
    private @Nullable LocalDateTime buildWithoutZeroFields() {
        fields[MONTH] = Math.max(fields[MONTH], 1);
        fields[DAY] = Math.max(fields[DAY], 1);
        return hasDay ? buildDateTime() : null;
    }

    /** Returns a scanner that has read the remaining text as a date and time, or null if that text can only be a time. */
    private @Nullable TemporalScanner scanLeadingDateTime() {
        if (text.length() - position < Temporals.MIN_DATE_TIME_LENGTH) {
            return null;
        }
        TemporalScanner date = new TemporalScanner(text, position);
        return date.readDateTimeFields() && (date.hasSpaceAfterDay || !date.hasDelimiter) ? date : null;
    }

    private <T> @Nullable Prefix<T> createPrefix(@Nullable T value) {
        skipSpaces();
        return value == null ? null : new Prefix<>(value, peekCharacter(0) == END, offset);
    }

    /** Returns false if the syntax is invalid. */
    private boolean readDateTimeFields() {
        if (!isDigitAt(0)) {
            return false;
        }
        int compactLength = 0;
        while (isDigitAt(compactLength) || peekCharacter(compactLength) == 'T') {
            compactLength++;
        }
        boolean isCompact = peekCharacter(compactLength) == END || peekCharacter(compactLength) == '.';
        int yearWidth = compactLength == 4 || compactLength == 8 || compactLength >= 14 ? 4 : 2;
        for (int field = YEAR; field <= SECOND && isDigitAt(0); field++) {
            int start = position;
            hasDay = field >= DAY;
            hasHour = field >= HOUR;
            fields[field] = readNumber(!isCompact ? Integer.MAX_VALUE : field == YEAR ? yearWidth : 2);
            if (field == YEAR && (isCompact ? yearWidth : position - start) == 2) {
                fields[YEAR] = Temporals.addCentury((int) fields[YEAR]);
            }
            if (!(field == SECOND ? readFractionAndOffset() : skipDelimiters(field == DAY))) {
                return false;
            }
        }
        return true;
    }

    /** Returns false for white space anywhere but after the day. */
    private boolean skipDelimiters(boolean followsDay) {
        if (followsDay && isDigitAt(1) && skipCharacter('T')) {
            return true;
        }
        for (; isSpaceAt(0) || isPunctuationAt(0); position++) {
            if (isSpaceAt(0) && !followsDay) {
                return false;
            }
            hasSpaceAfterDay |= isSpaceAt(0);
            hasDelimiter = true;
        }
        return true;
    }

    /** Returns false for a sign that no valid offset follows. */
    private boolean readFractionAndOffset() {
        boolean hasFraction = peekCharacter(0) == '.' && isDigitAt(1);
        if (skipCharacter('.')) {
            readFraction();
        }
        if (peekCharacter(0) != '+' && peekCharacter(0) != '-') {
            while (hasFraction && (isSpaceAt(0) || isPunctuationAt(0))) {
                position++;
            }
            return true;
        }
        Matcher suffix = OFFSET.matcher(text).region(position, text.length());
        if (!suffix.lookingAt()) {
            return false;
        }
        offset = ZoneOffset.of(suffix.group());
        position = suffix.end();
        skipSpaces();
        return peekCharacter(0) == END;
    }

    private @Nullable LocalDateTime buildDateTime() {
        for (long field : fields) {
            if (field > Temporals.MAX_YEAR) {
                return null;
            }
        }
        try {
            return LocalDateTime.of(
                    (int) fields[YEAR],
                    (int) fields[MONTH],
                    (int) fields[DAY],
                    (int) fields[HOUR],
                    (int) fields[MINUTE],
                    (int) fields[SECOND],
                    nanos);
        } catch (DateTimeException e) {
            return null;
        }
    }

    private @Nullable Duration readTime(boolean negative) {
        int start = position;
        long number = readNumber(Integer.MAX_VALUE);
        skipSpaces();
        // A single character after the days is not an hour.
        if (isDigitAt(0) && peekCharacter(1) != END) {
            fields[DAY] = number;
            fields[HOUR] = readNumber(Integer.MAX_VALUE);
            readMinuteAndSecond();
        } else if (peekCharacter(0) == ':' && isDigitAt(1)) {
            fields[HOUR] = number;
            readMinuteAndSecond();
        } else {
            fields[HOUR] = number / 10_000;
            fields[MINUTE] = number / 100 % 100;
            fields[SECOND] = number % 100;
        }
        if ((isDigitAt(1) || peekCharacter(1) == END) && skipCharacter('.')) {
            readFraction();
        }
        return position == start || number > MAX_FIELD_VALUE || fields[HOUR] > MAX_FIELD_VALUE
                ? null
                : Temporals.buildTime(negative, fields[DAY] * 24 + fields[HOUR], fields[MINUTE], fields[SECOND], nanos);
    }

    private void readMinuteAndSecond() {
        for (int field = MINUTE; field <= SECOND && isDigitAt(1) && skipCharacter(':'); field++) {
            fields[field] = readNumber(Integer.MAX_VALUE);
        }
    }

    /** Returns 0 if there is no digit. The result saturates just above {@link #MAX_FIELD_VALUE}. */
    private long readNumber(int maxDigitCount) {
        long number = 0;
        for (int digitCount = 0; digitCount < maxDigitCount && isDigitAt(0); digitCount++) {
            number = Math.min(number * 10 + text.charAt(position++) - '0', MAX_FIELD_VALUE + 1);
        }
        return number;
    }

    private void readFraction() {
        for (int unit = 100_000_000; isDigitAt(0); unit /= 10) {
            nanos += (text.charAt(position++) - '0') * unit;
            fractionDigitCount++;
        }
    }

    private void skipSpaces() {
        while (isSpaceAt(0)) {
            position++;
        }
    }

    private boolean skipCharacter(char expected) {
        boolean matches = peekCharacter(0) == expected;
        position += matches ? 1 : 0;
        return matches;
    }

    private int peekCharacter(int distance) {
        return position + distance < text.length() ? text.charAt(position + distance) : END;
    }

    private boolean isDigitAt(int distance) {
        return peekCharacter(distance) >= '0' && peekCharacter(distance) <= '9';
    }

    private boolean isSpaceAt(int distance) {
        return StringCoercion.isWhitespace(peekCharacter(distance));
    }

    private boolean isPunctuationAt(int distance) {
        int character = peekCharacter(distance);
        return character > ' ' && character <= '~' && !Character.isLetterOrDigit(character);
    }
}
