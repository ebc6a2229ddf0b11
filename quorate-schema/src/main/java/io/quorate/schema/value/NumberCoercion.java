package io.quorate.schema.value;

import static java.util.Objects.requireNonNull;

import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.regex.Pattern;

/** Coercion to the numeric types. */
final class NumberCoercion {
    private static final int MAX_PARSED_INTEGER_DIGITS = 81;

    private static final Pattern EMPTY_EXPONENT = Pattern.compile("[eE][-+]?\\z");

    private NumberCoercion() {}

    static Number coerceNumber(Object value, ColumnType type, ZoneId zone, CoercionErrors errors) {
        if (type.kind().isBitOrYear()) {
            return type.kind() == TypeKind.BIT
                    ? BitAndYearValues.coerceBits(value, type, errors)
                    : BitAndYearValues.coerceYear(value, zone, errors);
        }
        if (value instanceof Number number) {
            return fitNumber(number, type, errors::reportOutOfRange);
        }
        if (value instanceof Text || value instanceof Binary) {
            return coerceString(value, type, zone, errors);
        }
        Number number = value instanceof EnumValue enumValue
                ? Long.valueOf(enumValue.index())
                : convertTemporal(value, type, zone);
        return fitNumber(number, type, errors::reportOutOfRange);
    }

    private static BigDecimal convertTemporal(Object value, ColumnType type, ZoneId zone) {
        int scale = type.kind().isInteger() ? 0 : ColumnType.MAX_TEMPORAL_SCALE;
        Object rounded = switch (value) {
            case Duration time -> Temporals.roundTime(time, scale);
            case LocalDate date -> date;
            default -> Temporals.roundDateTime(requireNonNull(Temporals.toDateTime(value, zone)), scale);
        };
        return Temporals.toNumber(rounded, scale, zone);
    }

    private static Number coerceString(Object value, ColumnType type, ZoneId zone, CoercionErrors errors) {
        String text = ValueFormat.format(value, 0, zone);
        if (type.kind().isInteger()) {
            return coerceStringToInteger(value, text, type, errors);
        }
        NumericText parsed = NumericText.parse(text);
        boolean isComplete = parsed.status() == NumericText.Status.COMPLETE;
        if (type.kind() == TypeKind.DECIMAL
                && (!isComplete || parsed.value().precision() - parsed.value().scale() > MAX_PARSED_INTEGER_DIGITS)) {
            errors.reportIncorrectValue("decimal", value);
        } else if (!isComplete) {
            errors.reportTruncation();
        }
        return fitNumber(
                type.kind().isFloatingPoint() ? (Number) NumericText.toDouble(parsed.value(), text) : parsed.value(),
                type,
                errors::reportOutOfRange);
    }

    private static Number coerceStringToInteger(Object value, String text, ColumnType type, CoercionErrors errors) {
        // MySQL accepts an exponent without digits here, and only here.
        NumericText parsed =
                NumericText.parseForInteger(EMPTY_EXPONENT.matcher(text).find() ? text + "0" : text);
        Number result = fitInteger(parsed.value().setScale(0, RoundingMode.HALF_UP), type, errors::reportOutOfRange);
        if (parsed.status() == NumericText.Status.INVALID) {
            errors.reportIncorrectValue("integer", value);
        } else if (parsed.status() == NumericText.Status.TRUNCATED
                || (value instanceof Binary && !text.equals(text.stripTrailing()))) {
            errors.reportTruncation();
        }
        return result;
    }

    private static Number fitNumber(Number number, ColumnType type, Runnable onOverflow) {
        if (type.kind().isInteger()) {
            return fitInteger(number, type, onOverflow);
        }
        if (type.kind() == TypeKind.DECIMAL) {
            return fitDecimal(Numbers.toDecimal(number), type, onOverflow);
        }
        double maximum = type.kind() == TypeKind.FLOAT ? Float.MAX_VALUE : Double.MAX_VALUE;
        double minimum = type.unsigned() ? 0 : -maximum;
        double value = number.doubleValue();
        if (value < minimum || value > maximum || Double.isNaN(value)) {
            onOverflow.run();
            value = value < minimum ? minimum : maximum;
        }
        return type.kind() == TypeKind.FLOAT ? (Number) (float) value : (Number) value;
    }

    private static Number fitInteger(Number number, ColumnType type, Runnable onOverflow) {
        if (number instanceof Long integer
                && integer >= type.getMinUnscaledValue()
                && integer <= type.getMaxUnscaledValue()) {
            return integer;
        }
        boolean isApproximate = number instanceof Double || number instanceof Float;
        BigDecimal decimal =
                isApproximate ? new BigDecimal(Math.rint(number.doubleValue())) : Numbers.toDecimal(number);
        return Numbers.narrowInteger(fitDecimal(decimal, type, onOverflow).toBigInteger());
    }

    private static BigDecimal fitDecimal(BigDecimal number, ColumnType type, Runnable onOverflow) {
        BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
        boolean isInRange = type.kind() == TypeKind.DECIMAL
                ? rounded.precision() <= type.length()
                : rounded.compareTo(type.getMinValue()) >= 0 && rounded.compareTo(type.getMaxValue()) <= 0;
        if (isInRange && (number.signum() >= 0 || !type.unsigned())) {
            return rounded;
        }
        onOverflow.run();
        return number.signum() < 0 ? type.getMinValue() : type.getMaxValue();
    }
}
