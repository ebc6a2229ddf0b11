package io.quorate.language.function;

import static io.quorate.language.function.ArgumentType.BYTES;
import static io.quorate.language.function.ArgumentType.DATETIME;
import static io.quorate.language.function.ArgumentType.DECIMAL;
import static io.quorate.language.function.ArgumentType.INTEGER;
import static io.quorate.language.function.ArgumentType.TIME;

import io.quorate.language.expression.Casts;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.ResultLimits;
import io.quorate.language.expression.Types;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalUnit;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions that take a unit of time: date arithmetic, TIMESTAMPDIFF and EXTRACT. */
final class Intervals {
    /** The fields that a compound unit such as DAY_SECOND can span. */
    private static final List<Unit> COMPOUND_FIELDS =
            List.of(Unit.YEAR, Unit.MONTH, Unit.DAY, Unit.HOUR, Unit.MINUTE, Unit.SECOND, Unit.MICROSECOND);

    private static final Pattern DIGITS = Pattern.compile("\\d+");

    private enum Unit {
        YEAR,
        QUARTER,
        MONTH,
        WEEK,
        DAY,
        HOUR,
        MINUTE,
        SECOND,
        MICROSECOND;

        TemporalUnit toTemporalUnit() {
            return switch (this) {
                case QUARTER -> IsoFields.QUARTER_YEARS;
                case MICROSECOND -> ChronoUnit.MICROS;
                default -> ChronoUnit.valueOf(name() + "S");
            };
        }

        /** Counts whole units. A month is complete at the same day and time, also where one of the days is the last. */
        long countBetween(LocalDateTime start, LocalDateTime end) {
            if (compareTo(MONTH) > 0) {
                return toTemporalUnit().between(start, end);
            }
            if (start.isAfter(end)) {
                return -countBetween(/* start= */ end, /* end= */ start);
            }
            boolean incomplete = end.getDayOfMonth() == start.getDayOfMonth()
                    ? end.toLocalTime().isBefore(start.toLocalTime())
                    : end.getDayOfMonth() < start.getDayOfMonth();
            return toTemporalUnit()
                    .between(
                            start.toLocalDate().withDayOfMonth(1),
                            end.toLocalDate().withDayOfMonth(1).minusMonths(incomplete ? 1 : 0));
        }

        boolean isTimeBased() {
            return compareTo(HOUR) >= 0;
        }
    }

    private Intervals() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define("DATE_ADD", 3, call -> bindAddition(call, 1));
        registry.define("DATE_SUB", 3, call -> bindAddition(call, -1));
        registry.define("TIMESTAMPDIFF", 3, call -> {
            Unit unit = Unit.valueOf(String.valueOf(call.findLiteral(0)));
            return call.bindFunction(
                    ColumnType.BIGINT,
                    arguments -> unit.countBetween(arguments.getDateTime(1), arguments.getDateTime(2)),
                    BYTES,
                    DATETIME);
        });
        registry.define("EXTRACT", 2, call -> bindExtraction(call.getArgument(1), parseFields(call, 0)));
        registry.define(
                "YEAR,QUARTER,MONTH,DAY,HOUR,MINUTE,SECOND,MICROSECOND",
                1,
                call -> bindExtraction(call.getArgument(0), List.of(Unit.valueOf(call.getName())))
                        .mapValue(
                                call.getName().equals("YEAR") && !call.binding().usesVersion2Types()
                                        ? ColumnType.COMPUTED_YEAR
                                        : ColumnType.BIGINT,
                                (value, _) -> Math.abs((Long) value)));
    }

    private static List<Unit> parseFields(FunctionCall call, int argumentIndex) {
        List<Unit> bounds = Arrays.stream(
                        String.valueOf(call.findLiteral(argumentIndex)).split("_"))
                .map(Unit::valueOf)
                .toList();
        return bounds.size() == 1
                ? bounds
                : COMPOUND_FIELDS.subList(
                        COMPOUND_FIELDS.indexOf(bounds.getFirst()), COMPOUND_FIELDS.indexOf(bounds.getLast()) + 1);
    }

    private static Expression bindAddition(FunctionCall call, int sign) {
        List<Unit> fields = parseFields(call, 2);
        Unit smallest = fields.getLast();
        ArgumentType amountType = fields.size() > 1 ? BYTES : smallest == Unit.SECOND ? DECIMAL : INTEGER;
        int amountScale = smallest == Unit.MICROSECOND
                ? ColumnType.MAX_TEMPORAL_SCALE
                : amountType == DECIMAL
                        ? Types.getTemporalScale(call.getArgument(1).type())
                        : 0;
        ColumnType operandType = call.getArgument(0).type();
        int scale = Math.max(operandType.scale(), amountScale);
        if (operandType.kind() == TypeKind.TIME && fields.getFirst().isTimeBased()) {
            return call.bindFunction(
                    ColumnType.of(TypeKind.TIME, 0, scale),
                    arguments -> addToTime(arguments, fields, sign),
                    TIME,
                    amountType,
                    BYTES);
        }
        if (!operandType.kind().isTemporal()) {
            return call.bindStringFunction(arguments -> addToString(arguments, fields, sign), BYTES, amountType, BYTES)
                    .mapEvaluator(Evaluator.Converted::new);
        }
        Expression sum = call.bindFunction(
                ColumnType.of(TypeKind.DATETIME, 0, scale),
                arguments -> addInterval(arguments.getDateTime(0), arguments, fields, sign),
                DATETIME,
                amountType,
                BYTES);
        return (operandType.kind() == TypeKind.DATE && !smallest.isTimeBased()
                        ? Casts.bindCast(sum, ColumnType.DATE)
                        : sum)
                .cacheIfConstant();
    }

    private static @Nullable Object addToTime(Arguments arguments, List<Unit> fields, int sign) {
        LocalDateTime origin = LocalDate.EPOCH.atStartOfDay();
        LocalDateTime sum = addInterval(origin.plus(arguments.getTime(0)), arguments, fields, sign);
        Duration time = sum == null ? null : Duration.between(origin, sum);
        if (time != null && time.abs().compareTo(Temporals.MAX_TIME) > 0) {
            ResultLimits.reportDateOverflow(arguments.context());
            return null;
        }
        return time;
    }

    private static @Nullable Object addToString(Arguments arguments, List<Unit> fields, int sign) {
        String text = arguments.getString(0);
        LocalDateTime operand = Conversions.readDateTime(Text.of(text), arguments.context());
        if (operand == null) {
            arguments.context().reportInvalidData(Conversions.createTruncationError("datetime", text));
            return null;
        }
        LocalDateTime sum = addInterval(operand, arguments, fields, sign);
        boolean dateOnly = !fields.getLast().isTimeBased() && !Temporals.hasTimeAfterDate(text);
        return sum == null
                ? null
                : ValueFormat.format(dateOnly ? sum.toLocalDate() : sum, ValueFormat.UNKNOWN_SCALE, ZoneOffset.UTC);
    }

    private static @Nullable LocalDateTime addInterval(
            LocalDateTime operand, Arguments arguments, List<Unit> fields, int sign) {
        try {
            LocalDateTime sum = switch (arguments.values()[1]) {
                case Binary _ -> addCompoundInterval(operand, arguments.getString(1), fields, sign);
                case BigDecimal seconds ->
                    operand.plus(TemporalFunctions.toDuration(seconds).multipliedBy(sign));
                default ->
                    operand.plus(sign * arguments.getLong(1), fields.getFirst().toTemporalUnit());
            };
            return ResultLimits.checkDateRange(sum, arguments.context());
        } catch (DateTimeException | ArithmeticException | NumberFormatException overflow) {
            ResultLimits.reportDateOverflow(arguments.context());
            return null;
        }
    }

    /** Adds numbers with any separators; missing numbers are those of the largest fields. */
    private static LocalDateTime addCompoundInterval(
            LocalDateTime operand, String interval, List<Unit> fields, int sign) {
        List<String> numbers = DIGITS.matcher(interval)
                .results()
                .map(MatchResult::group)
                .toList()
                .reversed();
        if (numbers.size() > fields.size()) {
            throw new DateTimeException("the interval has more numbers than fields");
        }
        long monthCount = 0;
        Duration duration = Duration.ZERO;
        for (int i = 0; i < numbers.size(); i++) {
            Unit unit = fields.reversed().get(i);
            String digits = numbers.get(i);
            long amount = Long.parseLong(
                    unit == Unit.MICROSECOND
                            ? digits + "0".repeat(Math.max(0, ColumnType.MAX_TEMPORAL_SCALE - digits.length()))
                            : digits);
            switch (unit) {
                case YEAR -> monthCount += Math.multiplyExact(amount, 12);
                case MONTH -> monthCount += amount;
                default -> duration = duration.plus(amount, unit.toTemporalUnit());
            }
        }
        int direction = interval.strip().startsWith("-") ? -sign : sign;
        return operand.plusMonths(direction * monthCount).plus(duration.multipliedBy(direction));
    }

    private static Expression bindExtraction(Expression operand, List<Unit> fields) {
        boolean timeOnly = fields.getFirst().isTimeBased();
        return (timeOnly ? Conversions.toTime(operand) : Conversions.toDateTime(operand))
                .mapValue(ColumnType.BIGINT, (value, _) -> {
                    Duration time = value instanceof LocalDateTime dateTime
                            ? Duration.ofNanos(dateTime.toLocalTime().toNanoOfDay())
                            : (Duration) value;
                    long result = 0;
                    for (Unit field : fields) {
                        result = result * (field == Unit.MICROSECOND ? 1_000_000 : 100)
                                + extractField(value, time.abs(), field);
                    }
                    return time.isNegative() ? -result : result;
                });
    }

    private static long extractField(Object value, Duration time, Unit field) {
        return switch (field) {
            case YEAR -> ((LocalDateTime) value).getYear();
            case QUARTER -> ((LocalDateTime) value).get(IsoFields.QUARTER_OF_YEAR);
            case MONTH -> ((LocalDateTime) value).getMonthValue();
            case WEEK -> DateFormats.getWeek((LocalDateTime) value, 0);
            case DAY -> ((LocalDateTime) value).getDayOfMonth();
            case HOUR -> time.toHours();
            case MINUTE -> time.toMinutesPart();
            case SECOND -> time.toSecondsPart();
            case MICROSECOND -> time.toNanosPart() / 1_000;
        };
    }
}
