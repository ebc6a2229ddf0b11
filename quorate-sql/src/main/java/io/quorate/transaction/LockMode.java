package io.quorate.transaction;

import org.jspecify.annotations.Nullable;

/** The strength of a key lock, which can depend on whether a row has the key. */
enum LockMode {
    SHARED,
    EXCLUSIVE,

    /** For FOR UPDATE. As with InnoDB's gap locks, several transactions can keep one key absent. */
    EXCLUSIVE_IF_PRESENT,

    /** For a new key, whose duplicate is only reported. */
    EXCLUSIVE_IF_ABSENT;

    /** {@code value} is null if nobody has read the key yet, in which case a conditional mode is exclusive. */
    boolean isExclusive(byte @Nullable [] value) {
        return switch (this) {
            case SHARED -> false;
            case EXCLUSIVE -> true;
            case EXCLUSIVE_IF_PRESENT -> value == null || value.length > 0;
            case EXCLUSIVE_IF_ABSENT -> value == null || value.length == 0;
        };
    }
}
