package io.quorate.sql.transaction;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** A Bloom filter that keeps the bits of a key in one word, so an operation costs one cache miss. Thread-safe. */
final class BloomFilter {
    /** A full filter then has about 1% false positives. */
    private static final int KEYS_PER_WORD = 5;

    private static final int PROBE_COUNT = 5;
    private static final int BITS_PER_PROBE = Integer.numberOfTrailingZeros(Long.SIZE);

    /** A garbage collection would have to wait for the zeroing of one large array, with all its page faults. */
    private static final int WORDS_PER_PAGE = 1 << 14;

    private final int wordCount;
    private final AtomicLongArray[] pages;
    private final AtomicLong keyCount = new AtomicLong();

    BloomFilter(long capacity) {
        wordCount = Math.toIntExact(Math.ceilDiv(capacity, KEYS_PER_WORD));
        pages = new AtomicLongArray[Math.ceilDiv(wordCount, WORDS_PER_PAGE)];
        Arrays.setAll(pages, page -> new AtomicLongArray(Math.min(WORDS_PER_PAGE, wordCount - page * WORDS_PER_PAGE)));
    }

    /** Returns the number of keys that a filter of {@code byteCount} bytes holds. */
    static long computeCapacity(long byteCount) {
        return byteCount / Long.BYTES * KEYS_PER_WORD;
    }

    long getCapacity() {
        return (long) wordCount * KEYS_PER_WORD;
    }

    /** Returns approximately the number of distinct keys that were added. */
    long getKeyCount() {
        return keyCount.get();
    }

    /** Adds the first {@code length} bytes of {@code key}. */
    void addKey(byte[] key, int length) {
        long hash = computeHash(key, length);
        long mask = computeMask(hash);
        int index = computeIndex(hash);
        long previousWord = pages[index / WORDS_PER_PAGE].getAndAccumulate(
                index % WORDS_PER_PAGE, mask, (word, bits) -> word | bits);
        if ((previousWord & mask) != mask) {
            keyCount.incrementAndGet();
        }
    }

    boolean mayContain(byte[] key) {
        long hash = computeHash(key, key.length);
        long mask = computeMask(hash);
        int index = computeIndex(hash);
        return (pages[index / WORDS_PER_PAGE].get(index % WORDS_PER_PAGE) & mask) == mask;
    }

    private int computeIndex(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, wordCount);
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
