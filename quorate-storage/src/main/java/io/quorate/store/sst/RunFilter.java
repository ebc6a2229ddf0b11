package io.quorate.store.sst;

import io.quorate.store.cache.BlockCache;

/**
 * The runs of a {@link FileTree} that cannot have one key, by the filters that are in memory. A probe waits for two
 * dependent loads from the cache's memory, so each load is started for all runs before the first is used.
 */
public final class RunFilter {
    private static final int EXCLUDED = FilterDirectory.BEYOND_RUN;

    /** By run, a result of {@link FilterDirectory#findEntry}. */
    private final int[] entries;

    /** Keeps the compiler from removing the loads that serve as prefetches. */
    @SuppressWarnings({"unused", "FieldCanBeLocal"})
    private final long prefetchedBits;

    RunFilter(FilterDirectory[] directories, FileQuery query) {
        entries = new int[directories.length];
        for (int run = 0; run < entries.length; run++) {
            entries[run] = directories[run].findEntry(query.startPrefix());
        }
        prefetchedBits = prefetchSlots(directories, query.cache()) + prefetchLines(directories, query);
        for (int run = 0; run < entries.length; run++) {
            int entry = entries[run];
            if (entry >= 0
                    && FilterPartition.probeCache(
                                    query.cache(),
                                    directories[run].getPartitionId(entry),
                                    directories[run].getPartitionLength(entry),
                                    query.filterHash())
                            == FilterPartition.Probe.ABSENT) {
                entries[run] = EXCLUDED;
            }
        }
    }

    /** Returns false only if the run has no version of the key. */
    public boolean mayContainKey(int runNumber) {
        return entries[runNumber] != EXCLUDED;
    }

    private long prefetchSlots(FilterDirectory[] directories, BlockCache cache) {
        long bits = 0;
        for (int run = 0; run < entries.length; run++) {
            if (entries[run] >= 0) {
                bits += cache.prefetchSlot(directories[run].getPartitionId(entries[run]));
            }
        }
        return bits;
    }

    private long prefetchLines(FilterDirectory[] directories, FileQuery query) {
        long[] locations = new long[entries.length];
        int count = 0;
        for (int run = 0; run < entries.length; run++) {
            if (entries[run] >= 0) {
                locations[count++] = FilterPartition.locateLine(
                        query.cache(),
                        directories[run].getPartitionId(entries[run]),
                        directories[run].getPartitionLength(entries[run]),
                        query.filterHash());
            }
        }
        return query.cache().prefetchLines(locations, count);
    }
}
