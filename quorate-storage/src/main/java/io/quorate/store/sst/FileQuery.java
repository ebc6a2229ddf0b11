package io.quorate.store.sst;

import io.quorate.platform.BlockReader;
import io.quorate.store.cache.BlockCache;
import io.quorate.store.entry.KeyPrefix;
import io.quorate.store.entry.KeyRange;

/**
 * What a lookup reads from the runs of a {@link FileTree}, and through what.
 *
 * @param startPrefix the {@link KeyPrefix} of the start
 * @param endPrefix that of the end, or the highest one if the range is unbounded
 * @param maxSequence later writes are ignored
 * @param isSingleKey whether the start is the only key of the range, so that filters apply
 */
public record FileQuery(
        KeyRange range,
        long startPrefix,
        long endPrefix,
        boolean descending,
        long maxSequence,
        boolean isSingleKey,
        long filterHash,
        BlockCache cache,
        BlockReader reader) {
    public static FileQuery forKey(byte[] key, long maxSequence, BlockCache cache, BlockReader reader) {
        KeyRange range = new KeyRange(key, KeyRange.getSuccessor(key));
        long prefix = KeyPrefix.readPrefix(key);
        return new FileQuery(
                range, prefix, prefix, false, maxSequence, true, FilterPartition.hashKey(key), cache, reader);
    }

    public static FileQuery forRange(
            KeyRange range, boolean descending, long maxSequence, BlockCache cache, BlockReader reader) {
        long endPrefix = range.end() == null ? -1 : KeyPrefix.readPrefix(range.end());
        return new FileQuery(
                range,
                KeyPrefix.readPrefix(range.start()),
                endPrefix,
                descending,
                maxSequence,
                false,
                0,
                cache,
                reader);
    }
}
