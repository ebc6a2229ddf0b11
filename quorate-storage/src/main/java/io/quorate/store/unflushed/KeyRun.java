package io.quorate.store.unflushed;

/** Nodes of a {@link KeySegment} in key order. The writes of one key are ordered from the newest. Immutable. */
final class KeyRun {
    static final int BYTES_PER_NODE = Long.BYTES + Integer.BYTES;

    private static final long LENGTH_MASK = 0xFF;

    private final KeySegment segment;
    /** The {@linkplain #createPrefix prefix} of each node, so that few comparisons read the segment. */
    private final long[] prefixes;

    private final int[] nodes;

    KeyRun(KeySegment segment, long[] prefixes, int[] nodes) {
        this.segment = segment;
        this.prefixes = prefixes;
        this.nodes = nodes;
    }

    /**
     * Returns the first seven bytes of a key and its length up to 8. The signed order of unequal prefixes is that of their
     * keys, and a key of under eight bytes shares its prefix with no other.
     */
    static long createPrefix(long firstWord, int keyLength) {
        return ((firstWord & ~LENGTH_MASK) | Math.min(keyLength, Long.BYTES)) ^ Long.MIN_VALUE;
    }

    private static boolean isWholeKey(long prefix) {
        return (prefix & LENGTH_MASK) < Long.BYTES;
    }

    KeySegment getSegment() {
        return segment;
    }

    int getLength() {
        return nodes.length;
    }

    int getNode(int index) {
        return nodes[index];
    }

    int compareKey(int index, SearchKey key) {
        long prefix = key.getPrefix();
        return prefixes[index] != prefix || isWholeKey(prefix)
                ? Long.compare(prefixes[index], prefix)
                : segment.compareKey(nodes[index], key);
    }

    /** Returns the index of the newest write of the lowest key at or above {@code key}, or the length of this run. */
    int findCeiling(SearchKey key) {
        int low = 0;
        for (int high = nodes.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (compareKey(middle, key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** {@code older} must have only earlier writes of the same segment. */
    KeyRun mergeWithOlder(KeyRun older) {
        long[] mergedPrefixes = new long[nodes.length + older.nodes.length];
        int[] mergedNodes = new int[mergedPrefixes.length];
        int olderIndex = 0;
        for (int index = 0; index < nodes.length; index++) {
            long prefix = prefixes[index];
            for (; olderIndex < older.nodes.length && older.prefixes[olderIndex] < prefix; olderIndex++) {
                mergedPrefixes[index + olderIndex] = older.prefixes[olderIndex];
                mergedNodes[index + olderIndex] = older.nodes[olderIndex];
            }
            if (!isWholeKey(prefix) && older.hasPrefix(olderIndex, prefix)) {
                int end = older.skipLowerKeys(olderIndex, prefix, nodes[index]);
                older.copyRange(olderIndex, end, mergedPrefixes, mergedNodes, index + olderIndex);
                olderIndex = end;
            }
            mergedPrefixes[index + olderIndex] = prefix;
            mergedNodes[index + olderIndex] = nodes[index];
        }
        older.copyRange(olderIndex, older.nodes.length, mergedPrefixes, mergedNodes, nodes.length + olderIndex);
        return new KeyRun(segment, mergedPrefixes, mergedNodes);
    }

    private boolean hasPrefix(int index, long prefix) {
        return index < prefixes.length && prefixes[index] == prefix;
    }

    /**
     * Returns the first index from {@code start} on whose key is not below that of {@code node}. Each comparison can miss
     * the processor's cache, so the steps double, and a binary search follows.
     */
    private int skipLowerKeys(int start, long prefix, int node) {
        int low = start;
        int high = start;
        for (int step = 1; isLowerKey(high, prefix, node); step *= 2) {
            low = high + 1;
            high += step;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isLowerKey(middle, prefix, node)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean isLowerKey(int index, long prefix, int node) {
        return hasPrefix(index, prefix) && segment.compareNodes(nodes[index], node) < 0;
    }

    private void copyRange(int start, int end, long[] targetPrefixes, int[] targetNodes, int targetIndex) {
        System.arraycopy(prefixes, start, targetPrefixes, targetIndex, end - start);
        System.arraycopy(nodes, start, targetNodes, targetIndex, end - start);
    }
}
