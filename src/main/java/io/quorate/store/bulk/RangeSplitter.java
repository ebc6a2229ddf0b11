package io.quorate.store.bulk;

import static org.rocksdb.SizeApproximationFlag.INCLUDE_FILES;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_MEMTABLES;

import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Divides a keyspace into consecutive ranges of similar size, by bisecting between existing keys. The size estimates
 * affect only the balance: the ranges always cover every key of the view.
 */
public final class RangeSplitter {
    private static final int MAX_DEPTH = 96;
    /** Ranges are assembled from subranges of at most this fraction of their size. */
    private static final int SUBRANGES_PER_RANGE = 4;

    private final KeyspaceView view;
    private final RocksIterator iterator;
    private final List<byte[]> boundaries = new ArrayList<>();
    private long targetBytes;
    private long currentRangeBytes;

    private RangeSplitter(KeyspaceView view, RocksIterator iterator) {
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
        try (Slice lowerBound = bounds == null ? null : new Slice(bounds.start());
                Slice upperBound = bounds == null || bounds.end() == null ? null : new Slice(bounds.end());
                ReadOptions options = view.createReadOptions()
                        .setIterateLowerBound(lowerBound)
                        .setIterateUpperBound(upperBound);
                RocksIterator iterator = view.database().newIterator(view.handle(), options)) {
            return new RangeSplitter(view, iterator).splitAllKeys(toRangeBytes);
        }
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
        iterator.seek(computeMidpoint(firstKey, lastKey));
        byte[] upperFirstKey = readKey();
        iterator.prev();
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
        return iterator.key();
    }

    private long estimateBytes(byte[] firstKey, byte[] lastKey) {
        try (Slice start = new Slice(firstKey);
                Slice end = new Slice(KeyRange.getSuccessor(lastKey))) {
            return view.database()
                    .getApproximateSizes(
                            view.handle(), List.of(new Range(start, end)), INCLUDE_FILES, INCLUDE_MEMTABLES)[0];
        }
    }
}
