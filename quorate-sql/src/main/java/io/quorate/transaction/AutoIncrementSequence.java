package io.quorate.transaction;

import io.quorate.base.SqlException;

/** The values {@code offset + n * increment} that a session generates. All arithmetic is unsigned and saturates. */
public record AutoIncrementSequence(long increment, long offset) {
    public static final long MAX_UNSIGNED = -1;

    /** Returns the first value of the sequence that is not below {@code value}. */
    public long roundUp(long value) {
        if (increment == 1) {
            return value;
        }
        if (Long.compareUnsigned(value, offset) >= 0) {
            return addSaturating(value, (increment - Long.remainderUnsigned(value - offset, increment)) % increment);
        }
        if (offset > increment) {
            // MySQL's values then result from an integer overflow.
            throw SqlException.unsupported(
                    "an auto_increment_offset (%d) above both auto_increment_increment (%d) and the table's counter"
                            .formatted(offset, increment));
        }
        return offset;
    }

    /** Returns the first value of the sequence that is above {@code value}. */
    public long getValueAfter(long value) {
        return roundUp(addSaturating(value, 1));
    }

    public long skipValues(long value, int count) {
        return addSaturating(value, count * increment);
    }

    static long addSaturating(long value, long addend) {
        return Long.compareUnsigned(value + addend, value) < 0 ? MAX_UNSIGNED : value + addend;
    }
}
