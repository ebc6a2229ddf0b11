package io.quorate.language.function;

import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.WeekFields;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** DATE_FORMAT and MySQL's week numbering modes. */
final class DateFormats {
    private static final int MODE_MONDAY_FIRST = 1;
    private static final int MODE_WEEK_BASED_YEAR = 2;
    private static final int MODE_INVERT_FIRST_WEEK_RULE = 4;

    /** Each entry is a specifier followed by its {@link DateTimeFormatter} pattern. */
    private static final Map<Character, DateTimeFormatter> FORMATTERS = Stream.of(
                    "a=EEE",
                    "b=MMM",
                    "c=M",
                    "d=dd",
                    "e=d",
                    "f=SSSSSS",
                    "H=HH",
                    "h=hh",
                    "I=hh",
                    "i=mm",
                    "j=DDD",
                    "k=H",
                    "l=h",
                    "M=MMMM",
                    "m=MM",
                    "p=a",
                    "r=hh:mm:ss a",
                    "S=ss",
                    "s=ss",
                    "T=HH:mm:ss",
                    "W=EEEE",
                    "Y=uuuu",
                    "y=uu")
            .collect(Collectors.toUnmodifiableMap(
                    entry -> entry.charAt(0), entry -> DateTimeFormatter.ofPattern(entry.substring(2), Locale.US)));

    private DateFormats() {}

    static @Nullable String formatDateTime(LocalDateTime dateTime, String format) {
        StringBuilder output = new StringBuilder();
        int index = 0;
        while (index < format.length()) {
            char character = format.charAt(index++);
            output.append(
                    character == '%' && index < format.length()
                            ? formatField(dateTime, format.charAt(index++))
                            : character);
        }
        return format.isEmpty() ? null : output.toString();
    }

    static int getWeek(LocalDateTime date, int mode) {
        WeekFields fields = getWeekFields(mode);
        return date.get((mode & MODE_WEEK_BASED_YEAR) == 0 ? fields.weekOfYear() : fields.weekOfWeekBasedYear());
    }

    static int getYearWeek(LocalDateTime date, int mode) {
        return date.get(getWeekFields(mode).weekBasedYear()) * 100 + getWeek(date, mode | MODE_WEEK_BASED_YEAR);
    }

    private static WeekFields getWeekFields(int mode) {
        boolean mondayFirst = (mode & MODE_MONDAY_FIRST) != 0;
        boolean needsFullFirstWeek = mondayFirst == ((mode & MODE_INVERT_FIRST_WEEK_RULE) != 0);
        return WeekFields.of(mondayFirst ? DayOfWeek.MONDAY : DayOfWeek.SUNDAY, needsFullFirstWeek ? 7 : 4);
    }

    private static String formatField(LocalDateTime dateTime, char specifier) {
        DateTimeFormatter formatter = FORMATTERS.get(specifier);
        if (formatter != null) {
            return formatter.format(dateTime);
        }
        int weekMode = Character.isLowerCase(specifier) ? MODE_MONDAY_FIRST : 0;
        return switch (specifier) {
            case 'D' -> formatOrdinal(dateTime.getDayOfMonth());
            case 'w' -> Integer.toString(dateTime.getDayOfWeek().getValue() % 7);
            case 'U', 'u' -> String.format(Locale.ROOT, "%02d", getWeek(dateTime, weekMode));
            case 'V', 'v' -> String.format(Locale.ROOT, "%02d", getYearWeek(dateTime, weekMode) % 100);
            case 'X', 'x' -> String.format(Locale.ROOT, "%04d", getYearWeek(dateTime, weekMode) / 100);
            default -> Character.toString(specifier);
        };
    }

    private static String formatOrdinal(int day) {
        return day
                + switch (day) {
                    case 1, 21, 31 -> "st";
                    case 2, 22 -> "nd";
                    case 3, 23 -> "rd";
                    default -> "th";
                };
    }
}
