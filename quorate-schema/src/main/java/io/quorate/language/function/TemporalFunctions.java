package io.quorate.language.function;

import static io.quorate.language.function.ArgumentType.BYTES;
import static io.quorate.language.function.ArgumentType.DATETIME;
import static io.quorate.language.function.ArgumentType.DECIMAL;
import static io.quorate.language.function.ArgumentType.INTEGER;
import static io.quorate.language.function.ArgumentType.STRING;
import static io.quorate.language.function.ArgumentType.TIME;
import static java.util.Objects.requireNonNullElse;

import io.quorate.language.expression.Casts;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.ResultLimits;
import io.quorate.language.expression.Types;
import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.TemporalScanner;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions that take dates and times apart or convert them. */
public final class TemporalFunctions {
    private static final long DAYS_BEFORE_1970 = 719_528;
    private static final BigDecimal MAX_UNIX_TIME = BigDecimal.valueOf(32_536_771_199L);
    private static final int NANO_DIGITS = 9;
    private static final Pattern ZONE_OFFSET = Pattern.compile("([-+])(0?\\d|1[0-3]):([0-5]\\d)|\\+14:00");

    /** The names of the time zone database that Java omits. */
    private static final Map<String, String> ZONE_LINKS = Map.of(
            "EST",
            "America/Panama",
            "MST",
            "America/Phoenix",
            "HST",
            "Pacific/Honolulu",
            "ROC",
            "Asia/Taipei",
            "GMT+0",
            "GMT",
            "GMT-0",
            "GMT");

    /** A lower number has no time of day. */
    private static final BigDecimal END_DATE_NUMBER = BigDecimal.valueOf(100_000_000);

    private TemporalFunctions() {}

    /** Returns the zone for a value of {@code time_zone}. SYSTEM is UTC on every node. */
    public static Optional<ZoneId> findTimeZone(String name) {
        if (name.equalsIgnoreCase("SYSTEM")) {
            return Optional.of(ZoneOffset.UTC);
        }
        return ZONE_OFFSET.matcher(name).matches()
                ? Optional.of(ZoneOffset.of(name.replaceFirst("([-+])(\\d:)", "$10$2")))
                : ZoneId.getAvailableZoneIds().stream()
                        .filter(resolveZoneLink(name)::equalsIgnoreCase)
                        .findFirst()
                        .map(ZoneId::of);
    }

    /** Returns a name of the same zone that Java, and therefore every release, knows. */
    public static String resolveZoneLink(String name) {
        return ZONE_LINKS.getOrDefault(name.toUpperCase(Locale.ROOT), name);
    }

    static void registerAll(FunctionRegistry registry) {
        registerConversions(registry);
        registerTimeZoneFunctions(registry);
        registerFormats(registry);
        registerFields(registry);
    }

    private static void registerConversions(FunctionRegistry registry) {
        registry.define("DATE", 1, call -> Casts.bindCast(call.getArgument(0), ColumnType.DATE));
        registry.define("TIME", 1, call -> Casts.bindCast(call.getArgument(0), createType(call, TypeKind.TIME)));
        registry.define(
                "TIMESTAMP",
                1,
                2,
                call -> call.bindFunction(
                        createType(call, TypeKind.DATETIME),
                        arguments -> arguments
                                .getDateTime(0)
                                .plus(arguments.getCount() == 1 ? Duration.ZERO : arguments.getTime(1)),
                        DATETIME,
                        TIME));
        registry.define(
                "LAST_DAY",
                1,
                call -> call.bindFunction(
                        ColumnType.DATE,
                        arguments -> YearMonth.from(arguments.getDateTime(0)).atEndOfMonth(),
                        DATETIME));
        registry.define(
                "DATEDIFF",
                2,
                call -> call.bindFunction(
                        ColumnType.BIGINT,
                        arguments -> countDays(arguments.getDateTime(0)) - countDays(arguments.getDateTime(1)),
                        DATETIME));
        registry.define(
                "MAKEDATE", 2, call -> call.bindFunction(ColumnType.DATE, TemporalFunctions::createDate, INTEGER));
        registry.define("TIMEDIFF", 2, TemporalFunctions::bindTimeDifference);
        registry.define(
                "TIME_TO_SEC",
                1,
                call -> call.bindFunction(
                        ColumnType.BIGINT, arguments -> arguments.getTime(0).dividedBy(Duration.ofSeconds(1)), TIME));
        registry.define(
                "SEC_TO_TIME",
                1,
                call -> call.bindFunction(
                        createType(call, TypeKind.TIME),
                        arguments -> ResultLimits.clampTime(toDuration(arguments.getDecimal(0)), arguments.context()),
                        DECIMAL));
    }

    private static void registerTimeZoneFunctions(FunctionRegistry registry) {
        registry.define("UNIX_TIMESTAMP", 0, 1, TemporalFunctions::bindUnixTimestamp);
        registry.define(
                "FROM_UNIXTIME",
                1,
                2,
                call -> call.arguments().size() == 1
                        ? call.bindFunction(
                                createType(call, TypeKind.DATETIME), TemporalFunctions::convertUnixTime, DECIMAL)
                        : call.bindStringFunction(TemporalFunctions::convertUnixTime, DECIMAL, STRING));
        registry.define("CONVERT_TZ", 3, TemporalFunctions::bindTimeZoneConversion);
    }

    private static void registerFormats(FunctionRegistry registry) {
        registry.define(
                "DATE_FORMAT",
                2,
                call -> call.bindStringFunction(
                        arguments -> DateFormats.formatDateTime(arguments.getDateTime(0), arguments.getString(1)),
                        DATETIME,
                        STRING));
        registry.define(
                "DAYNAME",
                1,
                call -> call.bindStringFunction(
                                arguments -> DateFormats.formatDateTime(arguments.getDateTime(0), "%W"), DATETIME)
                        .mapEvaluator(Evaluator.Converted::new));
        registry.define(
                "MONTHNAME",
                1,
                call -> call.bindStringFunction(
                        arguments -> DateFormats.formatDateTime(arguments.getDateTime(0), "%M"), DATETIME));
    }

    private static void registerFields(FunctionRegistry registry) {
        Map.<String, ToLongFunction<LocalDateTime>>of(
                        "DAYOFMONTH",
                        LocalDateTime::getDayOfMonth,
                        "DAYOFYEAR",
                        LocalDateTime::getDayOfYear,
                        "DAYOFWEEK",
                        date -> date.getDayOfWeek().plus(1).getValue(),
                        "WEEKDAY",
                        date -> date.getDayOfWeek().getValue() - 1L,
                        "WEEKOFYEAR",
                        date -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR),
                        "TO_DAYS",
                        TemporalFunctions::countDays)
                .forEach((name, field) -> registry.define(
                        name,
                        1,
                        call -> call.bindFunction(
                                ColumnType.BIGINT,
                                arguments -> field.applyAsLong(arguments.getDateTime(0)),
                                DATETIME)));
        ToIntFunction<Arguments> weekMode = arguments -> arguments.getCount() == 1 ? 0 : arguments.getInt(1);
        registry.define(
                "WEEK",
                1,
                2,
                call -> call.bindFunction(
                        ColumnType.BIGINT,
                        arguments -> DateFormats.getWeek(arguments.getDateTime(0), weekMode.applyAsInt(arguments)),
                        DATETIME,
                        INTEGER));
        registry.define(
                "YEARWEEK",
                1,
                2,
                call -> call.bindFunction(
                        ColumnType.BIGINT,
                        arguments -> DateFormats.getYearWeek(arguments.getDateTime(0), weekMode.applyAsInt(arguments)),
                        DATETIME,
                        INTEGER));
    }

    /** Converts seconds to a duration of whole microseconds, limited to a range beyond that of every date. */
    static Duration toDuration(BigDecimal seconds) {
        BigDecimal limit = MAX_UNIX_TIME.movePointRight(2);
        BigDecimal rounded =
                seconds.min(limit).max(limit.negate()).setScale(ColumnType.MAX_TEMPORAL_SCALE, RoundingMode.HALF_UP);
        return Duration.ofSeconds(
                rounded.longValue(),
                rounded.remainder(BigDecimal.ONE).movePointRight(NANO_DIGITS).longValue());
    }

    /** Returns the result of MAKEDATE. A year below 100 is one from 1970 to 2069. */
    private static @Nullable LocalDate createDate(Arguments arguments) {
        int year = arguments.getInt(0);
        int dayOfYear = arguments.getInt(1);
        if (year < 0 || year > Temporals.MAX_YEAR || dayOfYear < 1) {
            return null;
        }
        LocalDate date = LocalDate.ofYearDay(year < 100 ? Temporals.addCentury(year) : year, 1)
                .plusDays(dayOfYear - 1L);
        return date.getYear() > Temporals.MAX_YEAR ? null : date;
    }

    private static long countDays(LocalDateTime dateTime) {
        return dateTime.toLocalDate().toEpochDay() + DAYS_BEFORE_1970;
    }

    private static ColumnType createType(FunctionCall call, TypeKind kind) {
        if (kind == TypeKind.TIME
                && call.findConstant(0) instanceof Text text
                && Temporals.parseTime(text.toString()) == null) {
            Temporals.refusePartialTime(text);
        }
        return ColumnType.of(
                kind,
                0,
                IntStream.range(0, call.arguments().size())
                        .map(call::getTemporalScale)
                        .max()
                        .orElseThrow());
    }

    private static Expression bindUnixTimestamp(FunctionCall call) {
        if (call.arguments().isEmpty()) {
            return call.createResult(
                    ColumnType.BIGINT, (_, context) -> context.getStartTime().getEpochSecond());
        }
        int scale = call.getDateTimeScale(0);
        Expression operand = call.getArgument(0).getKind() == TypeKind.TIMESTAMP
                ? call.getArgument(0)
                : convertUnixTimeOperand(call);
        ColumnType type = scale == 0 ? ColumnType.BIGINT : Types.createDecimalType(MAX_UNIX_TIME.precision(), scale);
        return operand.mapValue(type, (value, context) -> {
                    Instant instant = value instanceof LocalDateTime local
                            ? convertToInstant(local, context.getTimeZone())
                            : (Instant) value;
                    BigDecimal seconds = BigDecimal.valueOf(
                            ChronoUnit.MICROS.between(Instant.EPOCH, instant), ColumnType.MAX_TEMPORAL_SCALE);
                    return ResultLimits.fitExactResult(
                            instant.getEpochSecond() > 0 && isUnixTime(seconds)
                                    ? Conversions.padFraction(seconds)
                                    : BigDecimal.ZERO,
                            type,
                            call.getName());
                })
                .mapEvaluator(Evaluator.Truncated::new);
    }

    /** Replaces an invalid date by one before the epoch, because the Unix time of both is 0. */
    private static Expression convertUnixTimeOperand(FunctionCall call) {
        Expression operand = call.getArgument(0);
        // In MySQL, a nullable IF or CASE becomes NULL itself if its result is not a date.
        if (operand.nullable()
                && call.syntax().arguments().getFirst() instanceof Node.Call selection
                && List.of("IF", "CASE", "SIMPLE CASE").contains(selection.name())) {
            return Conversions.toDateTime(operand);
        }
        Expression converter = Conversions.toDateTime(Expression.ofColumn(operand.type(), false, 0));
        return operand.mapValue(
                        converter.type(),
                        (value, context) -> requireNonNullElse(
                                converter.evaluate(new Object[] {value}, context), LocalDateTime.of(1, 1, 1, 0, 0)))
                .withNullable(operand.nullable() || converter.nullable())
                .cacheIfConstant();
    }

    /** MySQL keeps the fractional seconds of a time that a transition skips. */
    private static Instant convertToInstant(LocalDateTime dateTime, ZoneId zone) {
        return Temporals.toInstant(dateTime.withNano(0), zone).plusNanos(dateTime.get(ChronoField.NANO_OF_SECOND));
    }

    private static boolean isUnixTime(BigDecimal seconds) {
        return seconds.signum() >= 0 && seconds.compareTo(MAX_UNIX_TIME) <= 0;
    }

    private static @Nullable Object convertUnixTime(Arguments arguments) {
        if (!isUnixTime(arguments.getDecimal(0))) {
            return null;
        }
        LocalDateTime dateTime = LocalDateTime.ofInstant(
                Instant.EPOCH.plus(toDuration(arguments.getDecimal(0))),
                arguments.context().getTimeZone());
        return arguments.getCount() == 1 ? dateTime : DateFormats.formatDateTime(dateTime, arguments.getString(1));
    }

    private static Expression bindTimeZoneConversion(FunctionCall call) {
        Expression result = call.bindFunction(
                ColumnType.of(TypeKind.DATETIME, 0, call.getDateTimeScale(0)),
                TemporalFunctions::convertTimeZone,
                DATETIME,
                BYTES);
        TypeKind kind = call.getArgument(0).getKind();
        // MySQL returns a date outside the range of TIMESTAMP unchanged, and as a number it then has no time of day.
        return kind == TypeKind.DATETIME || kind == TypeKind.TIMESTAMP
                ? result
                : result.mapEvaluator(Evaluator.Converted::new);
    }

    private static @Nullable Object convertTimeZone(Arguments arguments) {
        Optional<ZoneId> source = findTimeZone(arguments.getString(1));
        Optional<ZoneId> target = findTimeZone(arguments.getString(2));
        if (source.isEmpty() || target.isEmpty()) {
            return null;
        }
        Instant instant = convertToInstant(arguments.getDateTime(0), source.get());
        return isUnixTime(BigDecimal.valueOf(instant.getEpochSecond() - 1))
                ? LocalDateTime.ofInstant(instant, target.get())
                : arguments.getDateTime(0);
    }

    private static Expression bindTimeDifference(FunctionCall call) {
        boolean hasDateOperand = call.arguments().stream()
                .anyMatch(operand -> operand.getKind().isTemporal() && operand.getKind() != TypeKind.TIME);
        return call.mapArguments(operand ->
                        operand.getKind().isTemporal() ? ConditionalFunctions.toSelectedText(operand) : operand)
                .bindFunction(
                        createType(call, TypeKind.TIME),
                        arguments -> computeTimeDifference(
                                readDifferenceOperand(call, arguments, 0, hasDateOperand),
                                readDifferenceOperand(call, arguments, 1, hasDateOperand),
                                arguments),
                        BYTES);
    }

    /** Returns the text of an operand of TIMEDIFF as MySQL reads it, or null if it is invalid. */
    private static @Nullable String readDifferenceOperand(
            FunctionCall call, Arguments arguments, int index, boolean hasDateOperand) {
        String text = Conversions.decodeString(arguments.values()[index]);
        TypeKind kind = call.getArgument(index).getKind();
        if (kind.isTemporal() || arguments.context().usesVersion2Results()) {
            return text;
        }
        BigDecimal number = kind.isNumeric() ? new BigDecimal(text) : null;
        if (hasDateOperand) {
            LocalDateTime date = parseDateWithoutTime(text, number);
            return date == null ? text : date.toLocalDate().toString();
        }
        if (number != null) {
            Duration time = Temporals.toTime(number, ZoneOffset.UTC);
            if (time == null || time.abs().toSeconds() > Temporals.MAX_TIME.toSeconds()) {
                arguments.context().reportInvalidData(Conversions.createTruncationError("time", number));
                return null;
            }
        } else if (Temporals.startsWithDate(text)
                && !TemporalScanner.hasDateBeforeTime(text)
                && !FunctionCall.isCallOf(call.syntax().arguments().get(index), "DATE_ADD", "DATE_SUB")) {
            // The year of '2020-01-02' is the time 00:20:20. Date arithmetic yields a date despite its string type.
            arguments.context().reportInvalidData(Conversions.createTruncationError("time", Text.of(text)));
            Duration time = Temporals.parseTimeBeforeText(text);
            return time == null ? null : ValueFormat.format(time, ColumnType.MAX_TEMPORAL_SCALE, ZoneOffset.UTC);
        }
        return text;
    }

    /** @param number the value of {@code text} if the operand is numeric */
    private static @Nullable LocalDateTime parseDateWithoutTime(String text, @Nullable BigDecimal number) {
        if (number == null) {
            return Temporals.hasTimeAfterDate(text) ? null : Temporals.parseDateTime(text);
        }
        return number.abs().compareTo(END_DATE_NUMBER) < 0
                ? Temporals.toDateTime(number.longValue(), ZoneOffset.UTC)
                : null;
    }

    private static @Nullable Duration computeTimeDifference(
            @Nullable String left, @Nullable String right, Arguments arguments) {
        if (left == null || right == null || Temporals.startsWithDate(left) != Temporals.startsWithDate(right)) {
            return null;
        }
        EvaluationContext context = arguments.context();
        boolean hasDate = Temporals.startsWithDate(left);
        Duration end = parseElapsedTime(left, hasDate);
        Duration start = parseElapsedTime(right, hasDate);
        if (end == null || start == null) {
            Temporals.refusePartialTime(arguments.values()[end == null ? 0 : 1]);
            return null;
        }
        if (hasDate
                && !context.usesVersion2Results()
                && Temporals.hasTimeAfterDate(left) != Temporals.hasTimeAfterDate(right)) {
            return null;
        }
        if (!hasDate && !context.usesVersion2Results()) {
            end = ResultLimits.clampTime(end, context);
            start = ResultLimits.clampTime(start, context);
        }
        return ResultLimits.clampTime(end.minus(start), context);
    }

    private static @Nullable Duration parseElapsedTime(String text, boolean hasDate) {
        if (!hasDate) {
            return Temporals.parseTime(text);
        }
        LocalDateTime dateTime = Temporals.parseDateTime(text);
        return dateTime == null ? null : Duration.between(Instant.EPOCH, dateTime.toInstant(ZoneOffset.UTC));
    }
}
