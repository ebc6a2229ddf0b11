package io.quorate.store.bulk;

import io.quorate.store.Applier;
import io.quorate.store.WriteTracker;
import io.quorate.store.entry.KeyRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one keyspace whose tombstones may be in a memtable, where no iterator shows them. Beyond its memory limit
 * it discards the oldest keys, and is incomplete until their tombstones are flushed. The apply thread records writes; one
 * other thread at a time may call the other methods.
 */
final class RecentDeletions implements WriteTracker {
    private static final long MAX_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 128, 16 << 20);

    /** Only the reading thread uses {@code keys}, so that apply does not pay for sorting them. */
    private record FullChunk(KeyChunk keys, int memoryBytes, long lastLogIndex) {}

    private final Applier applier;
    private final WriteTracker nextTracker;
    private long changeCount;

    // The monitor guards the remaining fields.
    private final Deque<FullChunk> fullChunks = new ArrayDeque<>();
    private KeyChunk openChunk = new KeyChunk();
    private long fullChunkBytes;
    /** Deletions up to this log index can predate this object. */
    private long initialIndex;
    /** Deletions up to this log index may have been discarded. */
    private long discardedIndex;

    private long lastFlushedIndex;
    /** A flush can split the batch that ends at the flushed index, so only the previous flushed index is certain. */
    private long fullyFlushedIndex;

    RecentDeletions(Applier applier, WriteTracker nextTracker) {
        this.applier = applier;
        this.nextTracker = nextTracker;
        initialIndex = applier.getCurrentIndex();
    }

    @Override
    public void recordPut(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        nextTracker.recordPut(key, keyOffset, keyLength, value, valueOffset, valueLength);
        changeCount++;
    }

    @Override
    public synchronized void recordDeletion(byte[] array, int keyOffset, int keyLength) {
        nextTracker.recordDeletion(array, keyOffset, keyLength);
        changeCount++;
        openChunk.addKey(array, keyOffset, keyLength);
        if (openChunk.isFull()) {
            fullChunks.add(new FullChunk(openChunk, openChunk.getMemoryBytes(), applier.getCurrentIndex()));
            fullChunkBytes += openChunk.getMemoryBytes();
            openChunk = new KeyChunk();
            while (fullChunkBytes > MAX_BYTES) {
                discardOldestChunk();
            }
        }
    }

    /** Apply thread only. */
    long getChangeCount() {
        return changeCount;
    }

    /** Records that no tombstone from before the creation of this object is in a memtable. */
    synchronized void confirmInitialFlush() {
        initialIndex = 0;
    }

    synchronized void removeFlushedKeys(long flushedIndex) {
        if (flushedIndex <= lastFlushedIndex) {
            return;
        }
        fullyFlushedIndex = lastFlushedIndex;
        lastFlushedIndex = flushedIndex;
        while (!fullChunks.isEmpty() && fullChunks.getFirst().lastLogIndex() <= fullyFlushedIndex) {
            discardOldestChunk();
        }
    }

    /** Returns the distinct keys in {@code range} in order, or null if the set is incomplete. */
    @Nullable
    List<byte[]> listKeys(KeyRange range) {
        List<FullChunk> chunks;
        List<byte[]> newestKeys;
        synchronized (this) {
            if (Math.max(initialIndex, discardedIndex) > fullyFlushedIndex) {
                return null;
            }
            chunks = List.copyOf(fullChunks);
            newestKeys = openChunk.copyKeys();
        }
        Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        newestKeys.removeIf(key -> !range.containsKey(key, key.length));
        keys.addAll(newestKeys);
        chunks.forEach(chunk -> chunk.keys().collectKeys(range, keys));
        return List.copyOf(keys);
    }

    private void discardOldestChunk() {
        FullChunk oldest = fullChunks.removeFirst();
        fullChunkBytes -= oldest.memoryBytes();
        discardedIndex = oldest.lastLogIndex();
    }
}
