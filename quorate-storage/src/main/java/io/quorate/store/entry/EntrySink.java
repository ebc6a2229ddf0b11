package io.quorate.store.entry;

import java.io.IOException;

/** Receives key-value entries. */
@FunctionalInterface
public interface EntrySink {
    /**
     * Adds the entry whose key starts at {@code offset} and is followed by its value. The sink copies what it retains.
     */
    void addEntry(byte[] array, int offset, int keyLength, int valueLength) throws IOException;
}
