package io.quorate.store.unflushed;

import io.quorate.store.entry.SortedRun.Entry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive writes in one array, which the garbage collector neither traces nor copies, and a few {@link KeyRun}s that
 * order them. A batch is sorted already, so adding it takes only sequential merges, where each insert into a skip list
 * took a dozen cache misses (journal/apply-cost.md). One thread appends, and any may read.
 *
 * <p>A node is the index of its header, which holds the length of the key, the kind of the write and its sequence number.
 * The key follows in big-endian words, padded with zeros.
 */
final class KeySegment {
    private static final long EMPTY_VALUE_FLAG = 1L << 38;
    private static final long VALUE_FLAG = 1L << 39;
    private static final int LENGTH_SHIFT = 40;
    private static final long MAX_SEQUENCE_OFFSET = EMPTY_VALUE_FLAG - 1;
    private static final int MIN_NODE_WORDS = 2;

    /** Gives a key of eight bytes 13 bits of the filter. */
    private static final int WORDS_PER_FILTER_WORD = 10;

    /** Each run is more than this many times as long as the next newer one. */
    private static final int RUN_LENGTH_RATIO = 8;

    private static final byte[] EMPTY_VALUE = {};

    private final long[] words;

    /** A Bloom filter that sets three bits of one word for each key. */
    private final long[] filter;

    private final long firstSequence;
    private int usedWordCount;
    private int lastNode;
    /** The nodes from {@code firstUnpublishedNode} on are in no run, and have ascending keys. */
    private int firstUnpublishedNode;

    private int unpublishedCount;

    /** Other threads read it only once {@code next} is set. */
    private long lastSequence;

    /** From the oldest. The array is never modified. */
    private volatile KeyRun[] runs = {};

    private volatile @Nullable KeySegment next;

    /** Has room for at least one key of {@code keyLength} bytes. */
    KeySegment(int wordCount, int keyLength, long firstSequence) {
        words = new long[Math.max(wordCount, countNodeWords(keyLength))];
        filter = new long[Math.ceilDiv(words.length, WORDS_PER_FILTER_WORD)];
        this.firstSequence = firstSequence;
    }

    /** Until the segment is full, the size includes the longest runs that it can get. */
    long getSizeBytes() {
        long nodeCount = next == null
                ? words.length / MIN_NODE_WORDS
                : Arrays.stream(runs).mapToInt(KeyRun::getLength).sum();
        return (long) Long.BYTES * (words.length + filter.length) + KeyRun.BYTES_PER_NODE * nodeCount;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the segment of the following writes, once this one is full. */
    @Nullable
    KeySegment getNext() {
        return next;
    }

    /** Publishes the remaining writes, and leaves at most one run. */
    void setNext(KeySegment successor) {
        mergeUnpublishedWrites(Integer.MAX_VALUE);
        next = successor;
    }

    /** Returns the runs of all published writes, from the oldest. The caller must not modify the array. */
    KeyRun[] getRuns() {
        return runs;
    }

    boolean canHold(int keyLength, long sequence) {
        return usedWordCount + countNodeWords(keyLength) <= words.length
                && sequence - firstSequence <= MAX_SEQUENCE_OFFSET;
    }

    /**
     * Requires {@link #canHold}. {@code sequence} must not be below that of an earlier call. It is cheapest if the keys
     * between two calls of {@link #publishWrites} ascend.
     */
    void appendWrite(SearchKey key, WriteKind kind, long sequence) {
        if (hasUnpublishedWrites() && compareKey(lastNode, key) >= 0) {
            publishWrites();
        }
        long flag = switch (kind) {
            case DELETION -> 0;
            case EMPTY_VALUE -> EMPTY_VALUE_FLAG;
            case VALUE -> VALUE_FLAG;
        };
        lastNode = usedWordCount;
        words[lastNode] = (long) key.length() << LENGTH_SHIFT | flag | (sequence - firstSequence);
        System.arraycopy(key.words(), 0, words, lastNode + 1, key.words().length);
        usedWordCount += countNodeWords(key.length());
        unpublishedCount++;
        lastSequence = sequence;
        filter[selectFilterWord(key)] |= getFilterBits(key);
    }

    boolean hasUnpublishedWrites() {
        return unpublishedCount > 0;
    }

    /** Makes all appended writes visible to readers. */
    void publishWrites() {
        if (hasUnpublishedWrites()) {
            mergeUnpublishedWrites(RUN_LENGTH_RATIO);
        }
    }

    private void mergeUnpublishedWrites(long lengthRatio) {
        long[] prefixes = new long[unpublishedCount];
        int[] nodes = new int[unpublishedCount];
        for (int index = 0; index < nodes.length; index++) {
            int node = firstUnpublishedNode;
            nodes[index] = node;
            prefixes[index] = KeyRun.createPrefix(words[node + 1], getKeyLength(node));
            firstUnpublishedNode += countNodeWords(getKeyLength(node));
        }
        unpublishedCount = 0;

        KeyRun newest = new KeyRun(this, prefixes, nodes);
        KeyRun[] previous = runs;
        int keptCount = previous.length;
        while (keptCount > 0 && previous[keptCount - 1].getLength() <= lengthRatio * Math.max(1, newest.getLength())) {
            newest = newest.mergeWithOlder(previous[--keptCount]);
        }
        if (newest.getLength() > 0) {
            KeyRun[] merged = Arrays.copyOf(previous, keptCount + 1);
            merged[keptCount] = newest;
            runs = merged;
        }
    }

    boolean mayContain(SearchKey key) {
        long bits = getFilterBits(key);
        return (filter[selectFilterWord(key)] & bits) == bits;
    }

    long getSequence(int node) {
        return firstSequence + (words[node] & MAX_SEQUENCE_OFFSET);
    }

    int compareKey(int node, SearchKey key) {
        return compareKey(node, key.words(), 0, key.length());
    }

    int compareNodes(int node, int otherNode) {
        return compareKey(node, words, otherNode + 1, getKeyLength(otherNode));
    }

    private int compareKey(int node, long[] keyWords, int keyOffset, int keyLength) {
        int length = getKeyLength(node);
        for (int i = 0, count = SearchKey.countWords(Math.min(length, keyLength)); i < count; i++) {
            if (words[node + 1 + i] != keyWords[keyOffset + i]) {
                return Long.compareUnsigned(words[node + 1 + i], keyWords[keyOffset + i]);
            }
        }
        return Integer.compare(length, keyLength);
    }

    byte[] readKey(int node) {
        byte[] key = new byte[getKeyLength(node)];
        for (int i = 0; i < key.length; i++) {
            key[i] = (byte) (words[node + 1 + i / Long.BYTES] >>> (Long.SIZE - Byte.SIZE * (1 + i % Long.BYTES)));
        }
        return key;
    }

    /** {@code key} is the key of {@code node}. */
    Entry createEntry(int node, byte[] key) {
        long header = words[node];
        return new Entry(key, (header & EMPTY_VALUE_FLAG) != 0 ? EMPTY_VALUE : null, (header & VALUE_FLAG) != 0);
    }

    private int getKeyLength(int node) {
        return (int) (words[node] >>> LENGTH_SHIFT);
    }

    private int selectFilterWord(SearchKey key) {
        return (int) (((key.hash() >>> Integer.SIZE) * filter.length) >>> Integer.SIZE);
    }

    /** A shift uses the low six bits of its distance. */
    private static long getFilterBits(SearchKey key) {
        return 1L << key.hash() | 1L << (key.hash() >>> 6) | 1L << (key.hash() >>> 12);
    }

    private static int countNodeWords(int keyLength) {
        return Math.max(MIN_NODE_WORDS, 1 + SearchKey.countWords(keyLength));
    }
}
