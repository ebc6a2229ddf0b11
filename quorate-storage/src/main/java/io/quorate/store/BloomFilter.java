package io.quorate.store;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A Bloom filter that keeps the bits of a key in one word, so an operation costs one cache miss. Thread-safe. */
final class BloomFilter implements AutoCloseable {
    /** A full filter then has about 1% false positives. */
    private static final int KEYS_PER_WORD = 5;

    private static final int PROBE_COUNT = 5;
    private static final int BITS_PER_PROBE = Integer.numberOfTrailingZeros(Long.SIZE);

    /** A garbage collection would have to wait for the zeroing of one large array, with all its page faults. */
    private static final int WORDS_PER_PAGE = 1 << 14;

    private static final VarHandle WORD = JAVA_LONG.varHandle();

    private final @Nullable Arena arena;
    private final int wordCount;
    private final MemorySegment[] pages;
    private final AtomicLong keyCount = new AtomicLong();

    BloomFilter(long capacity, boolean isOffHeap) {
        arena = isOffHeap ? Arena.ofShared() : null;
        wordCount = Math.toIntExact(Math.ceilDiv(capacity, KEYS_PER_WORD));
        pages = new MemorySegment[Math.ceilDiv(wordCount, WORDS_PER_PAGE)];
        Arrays.setAll(pages, page -> allocatePage(Math.min(WORDS_PER_PAGE, wordCount - page * WORDS_PER_PAGE)));
    }

    private MemorySegment allocatePage(int pageWordCount) {
        return arena == null
                ? MemorySegment.ofArray(new long[pageWordCount])
                : arena.allocate(JAVA_LONG, pageWordCount);
    }

    /** Returns the number of keys that a filter of {@code byteCount} bytes holds. */
    static long computeCapacity(long byteCount) {
        return Math.min(byteCount / Long.BYTES, Integer.MAX_VALUE) * KEYS_PER_WORD;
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
        try {
            long previousWord = (long) WORD.getAndBitwiseOr(pages[index / WORDS_PER_PAGE], getPageOffset(index), mask);
            if ((previousWord & mask) != mask) {
                keyCount.incrementAndGet();
            }
        } catch (IllegalStateException _) {
            // The filter is closed, and so contains every key.
        }
    }

    boolean mayContain(byte[] key) {
        long hash = computeHash(key, key.length);
        long mask = computeMask(hash);
        int index = computeIndex(hash);
        try {
            return ((long) WORD.getVolatile(pages[index / WORDS_PER_PAGE], getPageOffset(index)) & mask) == mask;
        } catch (IllegalStateException _) {
            return true;
        }
    }

    /** Frees memory outside the heap. Other threads may go on using the filter, which has no false negatives even then. */
    @Override
    public synchronized void close() {
        if (arena != null && arena.scope().isAlive()) {
            arena.close();
        }
    }

    private static long getPageOffset(int wordIndex) {
        return (long) (wordIndex % WORDS_PER_PAGE) * Long.BYTES;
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
