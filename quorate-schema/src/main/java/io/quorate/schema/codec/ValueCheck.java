package io.quorate.schema.codec;

/** Which loss of information makes a row unfit for the target layout of a {@link RowConverter}. */
public enum ValueCheck {
    /** Values are rounded and normalized as in MySQL. */
    NONE,
    /** The inverse conversion must restore every value. Plans from before group version 4 use it for a revert. */
    ROUND_TRIP,
    /** No value may lose information. */
    LOSSLESS,
    /** Like {@link #LOSSLESS}, and each dropped column that is not generated must still have its initial value. */
    LOSSLESS_WITH_DROPPED_COLUMNS
}
