package io.quorate.store.sst;

import io.quorate.store.entry.KeyPrefix;
import io.quorate.store.sst.FileRun.Member;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Locates the filter partition for a key among all files of one run, from the key's first eight bytes and in two flat
 * arrays (journal/run-probes.md). Each entry covers the keys up to its bound. Immutable.
 */
final class FilterDirectory {
    /** The key is above every key of the run. */
    static final int BEYOND_RUN = -1;

    /** The key's file has no resident filter root, or eight bytes do not determine the partition. */
    static final int UNKNOWN = -2;

    /** The {@link KeyPrefix} of each entry's bound, plus {@code Long.MIN_VALUE} for signed comparisons. */
    private final long[] bounds;

    /** For each entry, the id of its partition in the cache and its length, which is 0 if it has none. */
    private final long[] partitions;

    private final int entryCount;

    FilterDirectory(List<Member> files) {
        List<@Nullable Block> roots =
                files.stream().<@Nullable Block>map(FilterDirectory::findRoot).toList();
        // Without any filter, as in the last level, a search would be wasted.
        int capacity = roots.stream().allMatch(root -> root == null)
                ? 0
                : roots.stream()
                        .mapToInt(root -> root == null ? 1 : root.getRestartCount() + 1)
                        .sum();
        bounds = new long[capacity];
        partitions = new long[2 * capacity];
        int count = 0;
        for (int i = 0; i < files.size() && capacity > 0; i++) {
            count = addFile(files.get(i), roots.get(i), count);
        }
        entryCount = count;
    }

    private static @Nullable Block findRoot(Member member) {
        return member.file() == null ? null : member.file().filterRoot().findBlock();
    }

    /** Returns the new number of entries. The bounds stay sorted, because none exceeds its file's largest key. */
    private int addFile(Member member, @Nullable Block root, int firstEntry) {
        long fileBound = KeyPrefix.readPrefix(member.largestKey()) + Long.MIN_VALUE;
        TableFile file = member.file();
        int entry = firstEntry;
        for (int i = 0; file != null && root != null && i < root.getRestartCount(); i++) {
            BlockHandle handle = root.readChild(i, file.index().format());
            bounds[entry] = Math.min(root.getKeyPrefix(i) + Long.MIN_VALUE, fileBound);
            partitions[2 * entry] = file.firstBlockId() + handle.offset();
            partitions[2 * entry + 1] = handle.length();
            entry++;
        }
        if (entry == firstEntry || bounds[entry - 1] < fileBound) {
            bounds[entry++] = fileBound;
        }
        return entry;
    }

    /** Returns the entry whose partition has every key of the run with {@code keyPrefix}, or a negative constant. */
    int findEntry(long keyPrefix) {
        if (entryCount == 0) {
            return UNKNOWN;
        }
        long prefix = keyPrefix + Long.MIN_VALUE;
        // Without a branch on the comparison, the processor overlaps the searches of several runs.
        int entry = 0;
        for (int count = entryCount; count > 1; count -= count >>> 1) {
            int middle = entry + (count >>> 1);
            entry = bounds[middle - 1] < prefix ? middle : entry;
        }
        if (bounds[entry] < prefix) {
            return BEYOND_RUN;
        }
        return bounds[entry] == prefix || getPartitionLength(entry) == 0 ? UNKNOWN : entry;
    }

    long getPartitionId(int entry) {
        return partitions[2 * entry];
    }

    int getPartitionLength(int entry) {
        return (int) partitions[2 * entry + 1];
    }
}
