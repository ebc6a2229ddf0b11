package io.quorate.base;

/** The majority rule of a group: any two majorities of the same nodes share a node. */
public final class Majority {
    private Majority() {}

    /** Returns the least number of nodes that are a majority of {@code totalCount} nodes. */
    public static int computeSize(int totalCount) {
        return totalCount / 2 + 1;
    }

    /** Returns whether {@code count} nodes are a majority of {@code totalCount} nodes. */
    public static boolean isReached(long count, int totalCount) {
        return count >= computeSize(totalCount);
    }

    /** Returns whether {@code totalCount} nodes have no majority without {@code count} of them. */
    public static boolean isBlockedBy(long count, int totalCount) {
        return !isReached(totalCount - count, totalCount);
    }
}
