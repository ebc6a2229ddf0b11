package io.quorate.store;

import io.quorate.store.cache.BlockCache;
import io.quorate.store.sst.FileTree;
import io.quorate.store.unflushed.UnflushedKeys;

/**
 * Everything that a lookup in one keyspace reads, however old it gets (journal/cold-reads.md).
 *
 * <p>Invariant: {@code files} were listed after the flushed sequence number of {@code unflushedKeys} was read, so together
 * they have every write. A view that is older than the listing held a snapshot while those files were written, so they
 * also have its versions.
 *
 * @param treeVersion {@link Keyspace#getTreeVersion} before the listing
 * @param ingestionCount {@link IngestionTracker#getStableCount} before the listing
 * @param needsFlush whether unflushed writes are unknown, or may have been replaced by an ingested file
 */
record LookupTree(
        FileTree files,
        UnflushedKeys unflushedKeys,
        BlockCache cache,
        long treeVersion,
        long ingestionCount,
        boolean needsFlush) {
    boolean isUsable(Keyspace keyspace) {
        return !needsFlush && ingestionCount == keyspace.getIngestions().getStableCount();
    }
}
