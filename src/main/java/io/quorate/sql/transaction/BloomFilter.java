package io.quorate.sql.transaction;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** A Bloom filter that keeps the bits of a key in one word, so an operation costs one cache miss. Thread-safe. */
final class BloomFilter {
    /** A full filter then has about 1% false positives. */
    private static final int KEYS_PER_WORD = 5;

    private static final int PROBE_COUNT = 5;
    private static final int BITS_PER_PROBE = Integer.numberOfTrailingZeros(Long.SIZE);

    private final AtomicLongArray words;
    private final AtomicLong keyCount = new AtomicLong();

    BloomFilter(long capacity) {
        words = new AtomicLongArray(Math.toIntExact(Math.ceilDiv(capacity, KEYS_PER_WORD)));
    }

    /** Returns the number of keys that a filter of {@code byteCount} bytes holds. */
    static long computeCapacity(long byteCount) {
        return byteCount / Long.BYTES * KEYS_PER_WORD;
    }

    long getCapacity() {
        return (long) words.length() * KEYS_PER_WORD;
    }

    /** Returns approximately the number of distinct keys that were added. */
    long getKeyCount() {
        return keyCount.get();
    }

    /** Adds the first {@code length} bytes of {@code key}. */
    void addKey(byte[] key, int length) {
        long hash = computeHash(key, length);
        long mask = computeMask(hash);
        if ((words.getAndAccumulate(computeIndex(hash), mask, (word, bits) -> word | bits) & mask) != mask) {
            keyCount.incrementAndGet();
        }
    }

    boolean mayContain(byte[] key) {
        long hash = computeHash(key, key.length);
        long mask = computeMask(hash);
        return (words.get(computeIndex(hash)) & mask) == mask;
    }

    private int computeIndex(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, words.length());
    }

    private static long computeHash(byte[] key, int length) {
        return Hashing.komihash5_0().hashBytesToLong(key, 0, length);
    }

    private static long computeMask(long hash) {
        long mask = 0;
        for (int probe = 0; probe < PROBE_COUNT; probe++) {
            mask |= 1L << (hash >>> (probe * BITS_PER_PROBE));
        }
        return mask;
    }
}
