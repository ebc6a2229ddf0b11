package io.quorate.store.entry;

import org.jspecify.annotations.Nullable;

/** Yields the newest visible version of each key that one source has in a range, in the order of a scan. Never blocks. */
public interface SortedRun {
    enum Status {
        HAS_ENTRY,
        EXHAUSTED,
        /** A disk read is in flight. */
        PENDING,
        FAILED
    }

    /** {@code value} is null for a deletion, and if the source holds only the key of an entry whose value is not empty. */
    record Entry(byte[] key, byte @Nullable [] value, boolean isValueOmitted) {}

    /** Advances until there is a current entry, or until a disk read has been started. */
    Status pollStatus();

    /** Requires {@code HAS_ENTRY}. */
    Entry getEntry();

    /** Requires {@code HAS_ENTRY}. */
    void removeEntry();
}
