package io.quorate.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The lookup of the first entries of a key range. */
public final class RangeLookup extends Lookup {
    /** A larger result needs a blocking read, whose caller accounts for its memory. */
    private static final int MAX_RESULT_BYTES = 256 << 10;

    private final int maxEntryCount;
    private final List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
    private long resultBytes;

    RangeLookup(int maxEntryCount) {
        if (maxEntryCount < 1) {
            throw new IllegalArgumentException("maxEntryCount must be positive: " + maxEntryCount);
        }
        this.maxEntryCount = maxEntryCount;
    }

    /** Returns the keys and values in the order of the scan. The state must be {@code COMPLETE}. */
    public List<Map.Entry<byte[], byte[]>> getEntries() {
        checkComplete();
        return entries;
    }

    /** Returns whether the range ended before the limit. Otherwise it may have more entries. */
    public boolean hasRangeEnded() {
        checkComplete();
        return entries.size() < maxEntryCount;
    }

    /** Returns whether the scan should continue. */
    boolean addEntry(byte[] key, byte[] value) {
        entries.add(Map.entry(key, value));
        resultBytes += key.length + value.length;
        return entries.size() < maxEntryCount && resultBytes <= MAX_RESULT_BYTES;
    }

    /** Follows the end of the range, or an {@link #addEntry} that returned false. */
    void finishScan() {
        if (resultBytes <= MAX_RESULT_BYTES) {
            markComplete();
        } else {
            requireBlockingRead();
        }
    }
}
