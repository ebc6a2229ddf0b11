package io.quorate.store.bulk;

import io.quorate.store.KeyspaceCursor;
import io.quorate.store.KeyspaceIterator;
import io.quorate.store.KeyspaceView;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadTier;

/**
 * Divides a keyspace into consecutive ranges of similar size, by bisecting between existing keys. The size estimates
 * affect only the balance: the ranges always cover every key of the view.
 */
public final class RangeSplitter {
    private static final int MAX_DEPTH = 96;
    private static final byte[] NO_BYTES = {};

    /** Enough to bisect an integer key. Longer keys need a seek to skip their common prefix. */
    private static final int ESTIMATES_PER_SEEK = 64;
    /** Ranges are assembled from subranges of at most this fraction of their size. */
    private static final int SUBRANGES_PER_RANGE = 4;

    @FunctionalInterface
    private interface Search<T> {
        T run(RangeSplitter splitter) throws IOException;
    }

    private final KeyspaceView view;
    private final KeyspaceIterator iterator;
    private final List<byte[]> boundaries = new ArrayList<>();
    private long targetBytes;
    private long currentRangeBytes;

    private RangeSplitter(KeyspaceView view, KeyspaceIterator iterator) {
        this.view = view;
        this.iterator = iterator;
    }

    /**
     * Returns ranges that cover the keys within {@code bounds}, or all keys if it is null.
     *
     * @param toRangeBytes maps the estimated total size to the size of one range
     */
    public static List<KeyRange> splitKeyspace(
            KeyspaceView view, @Nullable KeyRange bounds, LongUnaryOperator toRangeBytes) throws IOException {
        return runSearch(view, bounds, splitter -> splitter.splitAllKeys(toRangeBytes));
    }

    /** Returns the start of the last range within {@code bounds} that has about {@code maxBytes} or less. */
    public static byte[] findLastRangeStart(KeyspaceView view, KeyRange bounds, long maxBytes) throws IOException {
        return runSearch(view, bounds, splitter -> splitter.bisectLastRange(bounds.start(), maxBytes))
                .orElse(bounds.start());
    }

    /** Like {@link #findLastRangeStart}, but reads the range, so that it can also limit the number of entries. */
    public static byte[] countBackFromEnd(KeyspaceView view, KeyRange bounds, long maxBytes, long maxEntryCount)
            throws IOException {
        return runSearch(view, bounds, splitter -> splitter.countBack(maxBytes, maxEntryCount))
                .orElse(bounds.start());
    }

    private static <T> T runSearch(KeyspaceView view, @Nullable KeyRange bounds, Search<T> search) throws IOException {
        try (KeyspaceIterator iterator =
                view.openIterator(bounds == null ? KeyRange.ALL_KEYS : bounds, ReadTier.READ_ALL_TIER)) {
            return search.run(new RangeSplitter(view, iterator));
        }
    }

    /** Returns nothing if all keys fit in the range. */
    private Optional<byte[]> countBack(long maxBytes, long maxEntryCount) throws IOException {
        byte[] start = null;
        long byteCount = 0;
        iterator.seekToLast();
        for (long entryCount = 0; KeyspaceCursor.hasEntry(iterator); entryCount++) {
            if (start != null && (entryCount >= maxEntryCount || byteCount >= maxBytes)) {
                return Optional.of(start);
            }
            start = iterator.getKey();
            byteCount += start.length + iterator.copyValue(NO_BYTES, 0);
            iterator.moveToPrevious();
        }
        return Optional.empty();
    }

    /** Returns nothing if all keys fit in the range. */
    private Optional<byte[]> bisectLastRange(byte[] lowerBound, long maxBytes) throws IOException {
        iterator.seekToLast();
        if (!KeyspaceCursor.hasEntry(iterator)) {
            return Optional.empty();
        }
        byte[] lastKey = readKey();
        if (estimateBytes(lowerBound, lastKey) <= maxBytes) {
            return Optional.empty();
        }
        // Invariant: the range from low is too large, and start is the first key above high, or lastKey.
        byte[] low = lowerBound;
        byte[] high = lastKey;
        byte[] start = lastKey;
        int estimateCount = 0;
        while (Arrays.compareUnsigned(low, high) < 0) {
            byte[] middle = computeMidpoint(low, high);
            long byteCount = estimateBytes(middle, lastKey);
            if (byteCount > maxBytes + maxBytes / SUBRANGES_PER_RANGE) {
                // A seek outside the range could pass any number of tombstones, again for every range.
                low = middle;
                if (++estimateCount % ESTIMATES_PER_SEEK == 0) {
                    iterator.seekTo(middle);
                    low = readKey();
                }
                continue;
            }
            iterator.seekTo(middle);
            start = readKey();
            if (byteCount >= maxBytes - maxBytes / SUBRANGES_PER_RANGE) {
                break;
            }
            iterator.moveToPrevious();
            if (!KeyspaceCursor.hasEntry(iterator)) {
                break;
            }
            high = readKey();
        }
        return Optional.of(start);
    }

    private List<KeyRange> splitAllKeys(LongUnaryOperator toRangeBytes) throws IOException {
        iterator.seekToFirst();
        if (!KeyspaceCursor.hasEntry(iterator)) {
            return List.of();
        }
        byte[] firstKey = readKey();
        iterator.seekToLast();
        byte[] lastKey = readKey();
        targetBytes = toRangeBytes.applyAsLong(estimateBytes(firstKey, lastKey));
        boundaries.add(firstKey);
        addSubranges(firstKey, lastKey, 0);
        boundaries.add(KeyRange.getSuccessor(lastKey));
        return KeyRange.fromBoundaries(boundaries);
    }

    private void addSubranges(byte[] firstKey, byte[] lastKey, int depth) throws IOException {
        long subrangeBytes = estimateBytes(firstKey, lastKey);
        if (subrangeBytes <= targetBytes / SUBRANGES_PER_RANGE
                || depth == MAX_DEPTH
                || Arrays.equals(firstKey, lastKey)) {
            if (currentRangeBytes > 0 && currentRangeBytes + subrangeBytes > targetBytes) {
                boundaries.add(firstKey);
                currentRangeBytes = 0;
            }
            currentRangeBytes += subrangeBytes;
            return;
        }
        iterator.seekTo(computeMidpoint(firstKey, lastKey));
        byte[] upperFirstKey = readKey();
        iterator.moveToPrevious();
        addSubranges(firstKey, readKey(), depth + 1);
        addSubranges(upperFirstKey, lastKey, depth + 1);
    }

    /** Returns a key that is greater than {@code low} and at most {@code high}. */
    private static byte[] computeMidpoint(byte[] low, byte[] high) {
        int length = Arrays.mismatch(low, high) + Integer.BYTES;
        BigInteger sum =
                new BigInteger(1, Arrays.copyOf(low, length)).add(new BigInteger(1, Arrays.copyOf(high, length)));
        // The extra high bit makes toByteArray keep the leading zeros.
        byte[] midpoint =
                Arrays.copyOfRange(sum.shiftRight(1).setBit(length * Byte.SIZE).toByteArray(), 1, length + 1);
        return Arrays.compareUnsigned(low, midpoint) < 0 && Arrays.compareUnsigned(midpoint, high) < 0
                ? midpoint
                : high;
    }

    private byte[] readKey() throws IOException {
        if (!KeyspaceCursor.hasEntry(iterator)) {
            throw new IllegalStateException("a key disappeared from a snapshot");
        }
        return iterator.getKey();
    }

    private long estimateBytes(byte[] firstKey, byte[] lastKey) {
        return view.estimateBytes(firstKey, KeyRange.getSuccessor(lastKey));
    }
}
