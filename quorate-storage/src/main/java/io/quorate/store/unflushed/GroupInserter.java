package io.quorate.store.unflushed;

import static io.quorate.store.unflushed.KeySkipList.HEAD;
import static io.quorate.store.unflushed.KeySkipList.MAX_HEIGHT;
import static io.quorate.store.unflushed.KeySkipList.NO_NODE;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Inserts writes into a {@link KeySkipList} in groups. One search is a chain of dependent cache misses, so the searches of a
 * group advance in lockstep, and their misses overlap (journal/interleaved-searches.md). Not thread-safe.
 */
final class GroupInserter {
    static final int MAX_GROUP_SIZE = 32;

    private final int[] nodes = new int[MAX_GROUP_SIZE];
    private final int[] heights = new int[MAX_GROUP_SIZE];
    private final int[] levels = new int[MAX_GROUP_SIZE];
    /** The node that each search has reached, and its successor in the current level. */
    private final int[] positions = new int[MAX_GROUP_SIZE];

    private final int[] candidates = new int[MAX_GROUP_SIZE];
    /** By search and level, the last node with a lower key before the group is linked. */
    private final int[] predecessors = new int[MAX_GROUP_SIZE * MAX_HEIGHT];

    private final int[] activeSearches = new int[MAX_GROUP_SIZE];
    /** Keeps the compiler from removing the loads that only fill the processor's cache. */
    private final long[] loadedWords = new long[MAX_GROUP_SIZE];

    private int groupSize;

    /** Adds a write that {@code list} can hold. All writes until the next {@link #linkGroup} must be for that list. */
    void addWrite(KeySkipList list, SearchKey key, WriteKind kind, long sequence) {
        int height = Math.min(
                MAX_HEIGHT,
                1 + Integer.numberOfTrailingZeros(ThreadLocalRandom.current().nextInt()) / 2);
        nodes[groupSize] = list.allocateNode(key, kind, sequence, height);
        heights[groupSize] = height;
        if (++groupSize == MAX_GROUP_SIZE) {
            linkGroup(list);
        }
    }

    boolean isEmpty() {
        return groupSize == 0;
    }

    /** Makes the added writes visible. Of equal keys, the last one precedes the others. */
    void linkGroup(KeySkipList list) {
        findPredecessors(list);
        for (int search = 0; search < groupSize; search++) {
            for (int level = 0; level < heights[search]; level++) {
                list.linkNode(nodes[search], level, predecessors[search * MAX_HEIGHT + level]);
            }
        }
        groupSize = 0;
    }

    private void findPredecessors(KeySkipList list) {
        for (int search = 0; search < groupSize; search++) {
            activeSearches[search] = search;
            levels[search] = MAX_HEIGHT - 1;
            positions[search] = HEAD;
            candidates[search] = list.getLink(HEAD, MAX_HEIGHT - 1);
        }
        for (int activeCount = groupSize; activeCount > 0; ) {
            for (int index = 0; index < activeCount; index++) {
                int search = activeSearches[index];
                loadedWords[search] = list.loadNode(candidates[search], levels[search]);
            }
            int remainingCount = 0;
            for (int index = 0; index < activeCount; index++) {
                int search = activeSearches[index];
                if (advanceSearch(list, search)) {
                    activeSearches[remainingCount++] = search;
                }
            }
            activeCount = remainingCount;
        }
    }

    /** Compares one candidate, and returns whether the search has another. */
    private boolean advanceSearch(KeySkipList list, int search) {
        int candidate = candidates[search];
        int level = levels[search];
        if (candidate != NO_NODE && list.precedes(candidate, nodes[search])) {
            positions[search] = candidate;
            candidates[search] = list.getLink(candidate, level);
            return true;
        }
        int position = positions[search];
        int nextCandidate;
        do {
            predecessors[search * MAX_HEIGHT + level] = position;
            if (--level < 0) {
                return false;
            }
            nextCandidate = list.getLink(position, level);
        } while (nextCandidate == candidate);
        levels[search] = level;
        candidates[search] = nextCandidate;
        return true;
    }
}
