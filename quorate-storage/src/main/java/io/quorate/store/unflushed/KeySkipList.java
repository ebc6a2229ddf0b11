package io.quorate.store.unflushed;

import io.quorate.store.entry.SortedRun.Entry;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * A sorted list of writes in one array, which the garbage collector neither traces nor copies. The writes of one key are
 * ordered from the newest. One thread inserts, and any may read.
 *
 * <p>A node is the index of its header, which holds the length of the key, the kind of the write and its sequence number.
 * The key follows in big-endian words, padded with zeros. The links of the levels precede the header, from level 0 down.
 */
final class KeySkipList {
    static final int NO_NODE = 0;
    static final int MAX_HEIGHT = 10;
    static final int HEAD = MAX_HEIGHT;

    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final long EMPTY_VALUE_FLAG = 1L << 38;
    private static final long VALUE_FLAG = 1L << 39;
    private static final int LENGTH_SHIFT = 40;
    private static final long MAX_SEQUENCE_OFFSET = EMPTY_VALUE_FLAG - 1;
    /** Gives a key of eight bytes 13 bits of the filter. */
    private static final int WORDS_PER_FILTER_WORD = 16;

    private static final byte[] EMPTY_VALUE = {};

    private final long[] words;
    /** A Bloom filter that sets three bits of one word for each key. */
    private final long[] filter;

    private final long firstSequence;
    private int usedWordCount = HEAD + 1;
    /** Other threads read it only once {@code next} is set. */
    private long lastSequence;

    private volatile @Nullable KeySkipList next;

    /** Has room for at least one key of {@code keyLength} bytes. */
    KeySkipList(int wordCount, int keyLength, long firstSequence) {
        words = new long[Math.max(wordCount, HEAD + 1 + getMaxNodeWords(keyLength))];
        filter = new long[Math.ceilDiv(words.length, WORDS_PER_FILTER_WORD)];
        this.firstSequence = firstSequence;
    }

    long getSizeBytes() {
        return (long) Long.BYTES * (words.length + filter.length);
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the list of the following writes, once this one is full. */
    @Nullable
    KeySkipList getNext() {
        return next;
    }

    void setNext(KeySkipList successor) {
        next = successor;
    }

    boolean canHold(int keyLength, long sequence) {
        return usedWordCount + getMaxNodeWords(keyLength) <= words.length
                && sequence - firstSequence <= MAX_SEQUENCE_OFFSET;
    }

    /**
     * Returns a node that readers find only after {@link #linkNode}. Requires {@link #canHold}, and {@code sequence} must not
     * be below that of an earlier call.
     */
    int allocateNode(SearchKey key, WriteKind kind, long sequence, int height) {
        int node = usedWordCount + height;
        long flag = switch (kind) {
            case DELETION -> 0;
            case EMPTY_VALUE -> EMPTY_VALUE_FLAG;
            case VALUE -> VALUE_FLAG;
        };
        words[node] = (long) key.length() << LENGTH_SHIFT | flag | (sequence - firstSequence);
        System.arraycopy(key.words(), 0, words, node + 1, key.words().length);
        usedWordCount = node + 1 + key.words().length;
        lastSequence = sequence;
        filter[selectFilterWord(key)] |= getFilterBits(key);
        return node;
    }

    /**
     * Links {@code node} into {@code level}, searching from {@code lowerNode}, which is {@link #HEAD} or has a lower key.
     * The lower levels must be linked first, so that a reader that reaches the node finds their links.
     */
    void linkNode(int node, int level, int lowerNode) {
        int predecessor = lowerNode;
        int successor = getLink(predecessor, level);
        while (successor != NO_NODE && precedes(successor, node)) {
            predecessor = successor;
            successor = getLink(predecessor, level);
        }
        words[node - 1 - level] = successor;
        WORDS.setRelease(words, predecessor - 1 - level, (long) node);
    }

    /** Returns whether the key of {@code node} is below that of {@code otherNode}. */
    boolean precedes(int node, int otherNode) {
        return compareKey(node, words, otherNode + 1, getKeyLength(otherNode)) < 0;
    }

    /** Reads the words that a search at {@code level} needs of {@code node}, which may be {@code NO_NODE}, without a branch. */
    long loadNode(int node, int level) {
        return words[Math.max(0, node - 1 - level)] + words[Math.min(node + 1, words.length - 1)];
    }

    boolean mayContain(SearchKey key) {
        long bits = getFilterBits(key);
        return (filter[selectFilterWord(key)] & bits) == bits;
    }

    /** Returns the newest write of the lowest key at or above {@code key}. */
    int findCeiling(SearchKey key) {
        int node = getNextNode(findLastBelow(key));
        // The writer may have inserted lower keys after the search.
        while (node != NO_NODE && compareKey(node, key) < 0) {
            node = getNextNode(node);
        }
        return node;
    }

    /** Returns a write of the highest key below {@code key}, which is unbounded if null. */
    int findLower(@Nullable SearchKey key) {
        int node = findLastBelow(key);
        return node == HEAD ? NO_NODE : node;
    }

    int getNextNode(int node) {
        return getLink(node, 0);
    }

    long getSequence(int node) {
        return firstSequence + (words[node] & MAX_SEQUENCE_OFFSET);
    }

    int compareKey(int node, SearchKey key) {
        return compareKey(node, key.words(), 0, key.length());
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

    private int findLastBelow(@Nullable SearchKey key) {
        int node = HEAD;
        int bound = NO_NODE;
        for (int level = MAX_HEIGHT - 1; level >= 0; level--) {
            int candidate = getLink(node, level);
            while (candidate != NO_NODE && candidate != bound && (key == null || compareKey(candidate, key) < 0)) {
                node = candidate;
                candidate = getLink(node, level);
            }
            bound = candidate;
        }
        return node;
    }

    int getLink(int node, int level) {
        return (int) (long) WORDS.getAcquire(words, node - 1 - level);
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

    private static int getMaxNodeWords(int keyLength) {
        return MAX_HEIGHT + 1 + SearchKey.countWords(keyLength);
    }
}
