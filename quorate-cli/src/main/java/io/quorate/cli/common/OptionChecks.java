package io.quorate.cli.common;

import io.quorate.base.OperationException;

/** Checks of option values. A failed check is invalid usage. */
public final class OptionChecks {
    private OptionChecks() {}

    /** Returns {@code value}. */
    public static <N extends Number> N requireAtLeast(String option, N value, long minimum) {
        if (value.longValue() < minimum) {
            throw OperationException.ofInvalidInput("%s=%s, expected at least %d".formatted(option, value, minimum));
        }
        return value;
    }

    /** Returns {@code value}. */
    public static int requirePercentage(String option, int value) {
        if (value < 0 || value > 100) {
            throw OperationException.ofInvalidInput("%s=%d, expected 0 to 100".formatted(option, value));
        }
        return value;
    }
}
