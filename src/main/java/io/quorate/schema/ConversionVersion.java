package io.quorate.schema;

/**
 * The rules by which a migration converts rows, named after the group version that introduced them. Each node converts
 * rows itself, so all nodes must use the rules of the oldest release that may take part in the build.
 */
public enum ConversionVersion {
    /** Prints a subnormal DOUBLE with at least two digits. */
    V1,
    /** Does not evaluate an expression again for renamed operands, or for a generated column of a wider type. */
    V2,
    V3;

    public static final ConversionVersion LATEST = V3;

    public boolean isAtLeast(ConversionVersion other) {
        return compareTo(other) >= 0;
    }
}
