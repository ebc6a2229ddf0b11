package io.quorate.transaction;

import org.jspecify.annotations.Nullable;

/** The newest version of a row that the transaction has locked. */
public final class LockedRow {
    /** Null if the scan was not asked for row locks. Such a row cannot be written. */
    final @Nullable KeyLock lock;

    private final byte[] image;
    private final @Nullable Object[] values;

    LockedRow(@Nullable KeyLock lock, byte[] image, @Nullable Object[] values) {
        this.lock = lock;
        this.image = image;
        this.values = values;
    }

    public byte[] getImage() {
        return image;
    }

    /** Returns the values of all columns. The array must not be modified. */
    public @Nullable Object[] getValues() {
        return values;
    }
}
