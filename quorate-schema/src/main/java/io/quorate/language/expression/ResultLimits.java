package io.quorate.language.expression;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.Temporals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/** The ranges of computed values, with MySQL's errors and warnings for results outside them. */
public final class ResultLimits {
    private static final int MAX_INTERMEDIATE_DIGITS = 81;

    private ResultLimits() {}

    /** Returns {@code result} in the representation of an integer or decimal type, or throws error 1690. */
    public static Object fitExactResult(BigDecimal result, ColumnType type, String operation) {
        if (type.kind() == TypeKind.DECIMAL) {
            int integerDigits = result.precision() - result.scale();
            // MySQL returns some of these products, depending on the digits of the factors.
            if (operation.equals("*")
                    && integerDigits > ColumnType.MAX_DECIMAL_PRECISION
                    && integerDigits <= MAX_INTERMEDIATE_DIGITS) {
                throw SqlException.unsupported("a product of " + integerDigits + " digits");
            }
            if (integerDigits > ColumnType.MAX_DECIMAL_PRECISION || (type.unsigned() && result.signum() < 0)) {
                throw createRangeError("DECIMAL", operation);
            }
            return result.setScale(Math.clamp(result.scale(), 0, MAX_INTERMEDIATE_DIGITS), RoundingMode.DOWN);
        }
        BigInteger integer = result.toBigInteger();
        if (type.unsigned()
                ? (integer.signum() < 0 || integer.bitLength() > Long.SIZE)
                : integer.bitLength() >= Long.SIZE) {
            throw createRangeError(type.unsigned() ? "BIGINT UNSIGNED" : "BIGINT", operation);
        }
        return Numbers.narrowInteger(integer);
    }

    public static double checkFinite(double result, String operation) {
        if (!Double.isFinite(result)) {
            throw createRangeError("DOUBLE", operation);
        }
        return result;
    }

    private static SqlException createRangeError(String typeName, String operation) {
        return new SqlException(
                ErrorCode.EXPRESSION_OUT_OF_RANGE, typeName + " value is out of range in '" + operation + "'");
    }

    /** Returns {@code dateTime}, or null with MySQL's warning if its year is out of range. */
    public static @Nullable LocalDateTime checkDateRange(LocalDateTime dateTime, EvaluationContext context) {
        if (dateTime.getYear() >= 0 && dateTime.getYear() <= Temporals.MAX_YEAR) {
            return dateTime;
        }
        reportDateOverflow(context);
        return null;
    }

    public static void reportDateOverflow(EvaluationContext context) {
        context.reportInvalidData(
                new SqlException(ErrorCode.DATETIME_OVERFLOW, "Datetime function: datetime field overflow"));
    }

    /** Returns whether a string of {@code length} bytes may be built, and otherwise adds MySQL's warning. */
    public static boolean checkResultLength(long length, EvaluationContext context) {
        if (length > SqlLimits.MAX_STRING_BYTES) {
            context.reportInvalidData(new SqlException(
                    ErrorCode.RESULT_EXCEEDS_PACKET_SIZE,
                    "Result of a string function was larger than " + SqlLimits.MAX_STRING_BYTES
                            + " bytes - truncated"));
            return false;
        }
        context.recordWork((int) (length / SqlLimits.BYTES_PER_WORK_UNIT));
        // The result is built as a Java string and then encoded.
        context.getStatementMemory().reserveWorkingBytes(2 * length);
        return true;
    }

    public static Duration clampTime(Duration time, EvaluationContext context) {
        if (time.abs().compareTo(Temporals.MAX_TIME) <= 0) {
            return time;
        }
        context.reportInvalidData(Conversions.createTruncationError("time", time.toHours() + " hours"));
        return time.isNegative() ? Temporals.MAX_TIME.negated() : Temporals.MAX_TIME;
    }

    /** Returns {@code operand} with error 1235 in place of an overflow, for an operation that MySQL may not evaluate it in. */
    public static Expression refuseOverflow(Expression operand, String operation) {
        return operand.withEvaluator((row, context) -> {
            try {
                return operand.evaluate(row, context);
            } catch (SqlException e) {
                throw e.getCode() == ErrorCode.EXPRESSION_OUT_OF_RANGE
                        ? SqlException.unsupported(operation + " of an expression that overflows: " + e.getMessage())
                        : e;
            }
        });
    }
}
