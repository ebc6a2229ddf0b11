package io.quorate.schema;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which a migration converts rows, named after the group version that introduced them. Each node converts
 * rows itself, so all nodes must use the rules of the oldest release that may take part in the build.
 */
public enum ConversionVersion {
    /** Prints a subnormal DOUBLE with at least two digits. */
    V1,
    /**
     * Does not evaluate an expression again for renamed operands, or for a generated column of a wider type. YEAR() is
     * signed, and white space in a date, time or integer does not follow MySQL's rules.
     */
    V2,
    /** Generates six digits of a FLOAT in a string column. */
    V3,
    /** Differs from {@link #V3} only as the version of a stored expression, so no migration plan names it. */
    V4,
    /** Keeps the instant of a text with an offset in the hour that a time zone repeats. Stored expressions use UTC, and remain at {@link #V4}. */
    V5;

    public static final ConversionVersion LATEST = V5;

    private static final ScopedValue<ConversionVersion> CURRENT = ScopedValue.newInstance();

    /**
     * Returns the version of the enclosing {@link #callInScope}, for code that only stored expressions run.
     *
     * @throws IllegalStateException if there is none
     */
    public static ConversionVersion getCurrent() {
        return CURRENT.orElseThrow(() -> new IllegalStateException(
                "no conversion version is in scope; evaluate a stored expression in ConversionVersion.callInScope"));
    }

    /**
     * For the parsers and printers that statements share with conversions. A statement has no scope and uses
     * {@link #LATEST}: one node evaluates it, and the log holds only its results. Every conversion of a stored value
     * takes its version as a parameter, and opens the scope itself.
     */
    public static ConversionVersion getCurrentOrStatementVersion() {
        return CURRENT.orElse(LATEST);
    }

    /** Calls {@code action}, which then prints and parses values by the rules of this version. */
    public <T extends @Nullable Object> T callInScope(Supplier<T> action) {
        return ScopedValue.where(CURRENT, this).call(action::get);
    }

    public boolean isAtLeast(ConversionVersion other) {
        return compareTo(other) >= 0;
    }
}
