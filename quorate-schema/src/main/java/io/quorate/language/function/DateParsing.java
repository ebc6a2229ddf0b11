package io.quorate.language.function;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.language.runtime.SqlMode;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** STR_TO_DATE: one reading of a text by a format. */
final class DateParsing {
    private static final String DATE_SPECIFIERS = "YymcdeMb";
    private static final String TIME_SPECIFIERS = "HkhIlisSfp";
    private static final String WHITE_SPACE = " \t\n\013\f\r";
    private static final int ABBREVIATION_LENGTH = 3;

    private final String text;
    private int position;
    private int year;
    private int month;
    private int day;
    private int hour;
    private int minute;
    private int second;
    private int microsecond;
    private boolean hasTwelveHours;
    private boolean isAfternoon;

    private DateParsing(String text) {
        this.text = text;
    }

    static void registerAll(FunctionRegistry registry) {
        registry.define("STR_TO_DATE", 2, DateParsing::bindCall);
    }

    private static Expression bindCall(FunctionCall call) {
        if (!(call.findLiteral(1) instanceof Text literal) || !literal.isAscii()) {
            throw SqlException.unsupported("STR_TO_DATE with a format that is not an ASCII string literal");
        }
        String format = literal.toString();
        StringBuilder specifiers = new StringBuilder();
        for (int index = format.indexOf('%'); index >= 0; index = format.indexOf('%', index + 2)) {
            char specifier = index + 1 < format.length() ? format.charAt(index + 1) : '%';
            if ((DATE_SPECIFIERS + TIME_SPECIFIERS + "T").indexOf(specifier) < 0) {
                throw SqlException.unsupported("%" + specifier + " in the format of STR_TO_DATE");
            }
            specifiers.append(specifier);
        }
        boolean hasDate = specifiers.chars().anyMatch(specifier -> DATE_SPECIFIERS.indexOf(specifier) >= 0);
        boolean hasTime = specifiers.chars().anyMatch(specifier -> DATE_SPECIFIERS.indexOf(specifier) < 0);
        if (hasDate
                ? Stream.of("[Yy]", "[mcMb]", "[de]")
                        .anyMatch(field -> !specifiers.toString().matches(".*" + field + ".*"))
                : !hasTime) {
            throw SqlException.unsupported("STR_TO_DATE with a format that has only a part of a date");
        }
        TypeKind kind = !hasTime ? TypeKind.DATE : hasDate ? TypeKind.DATETIME : TypeKind.TIME;
        ColumnType type = ColumnType.of(kind, 0, specifiers.indexOf("f") >= 0 ? ColumnType.MAX_TEMPORAL_SCALE : 0);
        return call.bindFunction(
                type,
                arguments -> new DateParsing(arguments.getString(0)).readValue(format, kind, arguments.context()),
                ArgumentType.STRING);
    }

    private @Nullable Object readValue(String format, TypeKind kind, EvaluationContext context) {
        Object value = readFields(format) ? createValue(kind, context) : null;
        skipWhiteSpace();
        if (value == null) {
            context.reportInvalidData(new SqlException(
                    ErrorCode.INCORRECT_FUNCTION_VALUE,
                    "Incorrect datetime value: '%s' for function str_to_date"
                            .formatted(ValueFormat.describeValue(Text.of(text), 0))));
        } else if (position < text.length()) {
            context.reportInvalidData(
                    Conversions.createTruncationError(kind.name().toLowerCase(Locale.ROOT), Text.of(text)));
        }
        return value;
    }

    private @Nullable Object createValue(TypeKind kind, EvaluationContext context) {
        if (hasTwelveHours && (hour < 1 || hour > 12)) {
            return null;
        }
        if (kind != TypeKind.TIME && (year == 0 || month == 0 || day == 0)) {
            if (!context.hasSqlMode(SqlMode.NO_ZERO_DATE) || !context.hasSqlMode(SqlMode.NO_ZERO_IN_DATE)) {
                throw SqlException.unsupported("a date with a zero year, month or day from STR_TO_DATE");
            }
            return null;
        }
        try {
            LocalTime time = LocalTime.of(
                    hasTwelveHours ? hour % 12 + (isAfternoon ? 12 : 0) : hour, minute, second, 1000 * microsecond);
            if (kind == TypeKind.TIME) {
                return Duration.ofNanos(time.toNanoOfDay());
            }
            LocalDate date = LocalDate.of(year, month, day);
            return kind == TypeKind.DATE ? date : date.atTime(time);
        } catch (DateTimeException _) {
            return null;
        }
    }

    /** Returns whether the text matches {@code format}. The fields after the end of the text stay 0. */
    private boolean readFields(String format) {
        for (int index = 0; index < format.length() && skipWhiteSpace(); index++) {
            char expected = format.charAt(index);
            boolean matches = expected == '%'
                    ? readField(format.charAt(++index))
                    : WHITE_SPACE.indexOf(expected) >= 0 || text.charAt(position++) == expected;
            if (!matches) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether any text remains. */
    private boolean skipWhiteSpace() {
        while (position < text.length() && WHITE_SPACE.indexOf(text.charAt(position)) >= 0) {
            position++;
        }
        return position < text.length();
    }

    private boolean readField(char specifier) {
        int start = position;
        switch (specifier) {
            case 'Y', 'y' -> {
                int number = readNumber(specifier == 'Y' ? 4 : 2);
                year = position - start <= 2 ? Temporals.addCentury(number) : number;
            }
            case 'm', 'c' -> month = readNumber(2);
            case 'd', 'e' -> day = readNumber(2);
            case 'H', 'k', 'h', 'I', 'l' -> {
                hasTwelveHours |= specifier != 'H' && specifier != 'k';
                hour = readNumber(2);
            }
            case 'i' -> minute = readNumber(2);
            case 's', 'S' -> second = readNumber(2);
            case 'f' ->
                microsecond = readNumber(ColumnType.MAX_TEMPORAL_SCALE)
                        * Math.powExact(10, ColumnType.MAX_TEMPORAL_SCALE - (position - start));
            case 'p' -> {
                isAfternoon = text.regionMatches(true, start, "PM", 0, 2);
                position += hasTwelveHours && (isAfternoon || text.regionMatches(true, start, "AM", 0, 2)) ? 2 : 0;
            }
            case 'T' -> {
                return readFields("%H:%i:%s");
            }
            default -> {
                return readMonthName(specifier == 'b');
            }
        }
        return position > start;
    }

    private int readNumber(int maxDigitCount) {
        if (text.charAt(position) == '+' || text.charAt(position) == '-') {
            throw SqlException.unsupported("a sign before a field of STR_TO_DATE");
        }
        int number = 0;
        for (int end = Math.min(text.length(), position + maxDigitCount);
                position < end && text.charAt(position) >= '0' && text.charAt(position) <= '9';
                position++) {
            number = 10 * number + (text.charAt(position) - '0');
        }
        return number;
    }

    /** As in MySQL, any beginning of exactly one name matches it. */
    private boolean readMonthName(boolean isAbbreviated) {
        int start = position;
        while (position < text.length() && Character.isLetter(text.charAt(position))) {
            position++;
        }
        String word = text.substring(start, position);
        if (!Text.of(word).isAscii()) {
            throw SqlException.unsupported("a month name that is not ASCII in STR_TO_DATE");
        }
        List<Month> matches = Arrays.stream(Month.values())
                .filter(candidate -> candidate.name().regionMatches(true, 0, word, 0, word.length()))
                .toList();
        month = matches.size() == 1 && !(isAbbreviated && word.length() > ABBREVIATION_LENGTH)
                ? matches.getFirst().getValue()
                : 0;
        return month != 0;
    }
}
