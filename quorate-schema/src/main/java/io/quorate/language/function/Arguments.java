package io.quorate.language.function;

import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;

/** The converted arguments of one evaluation of a function. A byte string is decoded to one character a byte. */
record Arguments(Object[] values, EvaluationContext context) {
    int getCount() {
        return values.length;
    }

    byte[] getBytes(int index) {
        return Conversions.getBytes(values[index]);
    }

    String getString(int index) {
        return decodeValidString(values[index]);
    }

    static String decodeValidString(Object value) {
        return value instanceof Text text
                ? text.decodeValidString("the argument of a text function")
                : Conversions.decodeString(value);
    }

    /** Returns an integer, limited to the range of {@code long}. */
    long getLong(int index) {
        return values[index] instanceof Long value ? value : Long.MAX_VALUE;
    }

    /** Returns an integer, limited to a range in which it can be negated as an {@code int}. */
    int getInt(int index) {
        return Math.clamp(getLong(index), -Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    /** Returns the 64 bits of a signed or unsigned integer. */
    long getBits(int index) {
        return ((Number) values[index]).longValue();
    }

    double getDouble(int index) {
        return (Double) values[index];
    }

    BigDecimal getDecimal(int index) {
        return (BigDecimal) values[index];
    }

    LocalDateTime getDateTime(int index) {
        return (LocalDateTime) values[index];
    }

    Duration getTime(int index) {
        return (Duration) values[index];
    }
}
