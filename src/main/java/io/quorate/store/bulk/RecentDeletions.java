package io.quorate.store.bulk;

import io.quorate.store.Applier;
import io.quorate.store.WriteTracker;
import io.quorate.store.entry.KeyRange;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one keyspace whose tombstones may be in a memtable, where no iterator shows them. If they exceed their
 * memory limit, the set is incomplete until those tombstones are flushed. The apply thread records writes; one other
 * thread at a time may call the other methods.
 */
final class RecentDeletions implements WriteTracker {
    private static final int ENTRY_OVERHEAD_BYTES = 80;
    private static final long MAX_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 128, 16 << 20);

    private record Deletion(byte[] key, long logIndex) {}

    /** The keys with the log index of their last deletion. Deletions up to {@code missingIndex} may be absent. */
    private static final class KeySet {
        /** A reader sorts these, so that apply does not pay for it. */
        final Queue<Deletion> unsorted = new ConcurrentLinkedQueue<>();

        final TreeMap<byte[], Long> indexesByKey = new TreeMap<>(Arrays::compareUnsigned);
        final AtomicLong byteCount = new AtomicLong();
        final boolean isInitial;
        volatile long missingIndex;

        KeySet(long missingIndex, boolean isInitial) {
            this.isInitial = isInitial;
            this.missingIndex = missingIndex;
        }

        void releaseKey(byte[] key) {
            byteCount.addAndGet(-key.length - ENTRY_OVERHEAD_BYTES);
        }
    }

    private final Applier applier;
    private final WriteTracker nextTracker;

    private volatile KeySet keys;
    private long changeCount;
    private long lastFlushedIndex;

    /** A flush can split the batch that ends at the flushed index, so only the previous flushed index is certain. */
    private long fullyFlushedIndex;

    RecentDeletions(Applier applier, WriteTracker nextTracker) {
        this.nextTracker = nextTracker;
        this.applier = applier;
        keys = new KeySet(applier.getCurrentIndex(), true);
    }

    @Override
    public void recordPut(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        nextTracker.recordPut(key, keyOffset, keyLength, value, valueOffset, valueLength);
        changeCount++;
    }

    @Override
    public void recordDeletion(byte[] array, int keyOffset, int keyLength) {
        nextTracker.recordDeletion(array, keyOffset, keyLength);
        changeCount++;
        KeySet current = keys;
        current.unsorted.add(
                new Deletion(Arrays.copyOfRange(array, keyOffset, keyOffset + keyLength), applier.getCurrentIndex()));
        if (current.byteCount.addAndGet(keyLength + ENTRY_OVERHEAD_BYTES) > MAX_BYTES) {
            keys = new KeySet(applier.getCurrentIndex(), false);
        }
    }

    /** Apply thread only. */
    long getChangeCount() {
        return changeCount;
    }

    /** Records that no tombstone from before the creation of this object is in a memtable. */
    void confirmInitialFlush() {
        KeySet current = keys;
        if (current.isInitial) {
            current.missingIndex = 0;
        }
    }

    void removeFlushedKeys(long flushedIndex) {
        if (flushedIndex <= lastFlushedIndex) {
            return;
        }
        fullyFlushedIndex = lastFlushedIndex;
        lastFlushedIndex = flushedIndex;
        KeySet current = keys;
        while (!current.unsorted.isEmpty() && current.unsorted.element().logIndex() <= fullyFlushedIndex) {
            current.releaseKey(current.unsorted.remove().key());
        }
        current.indexesByKey.entrySet().removeIf(entry -> {
            boolean isFlushed = entry.getValue() <= fullyFlushedIndex;
            if (isFlushed) {
                current.releaseKey(entry.getKey());
            }
            return isFlushed;
        });
    }

    /** Returns the keys in {@code range} in order, or null if the set is incomplete. */
    @Nullable
    List<byte[]> listKeys(KeyRange range) {
        KeySet current = keys;
        for (Deletion deletion = current.unsorted.poll(); deletion != null; deletion = current.unsorted.poll()) {
            if (current.indexesByKey.put(deletion.key(), deletion.logIndex()) != null) {
                current.releaseKey(deletion.key());
            }
        }
        return current.missingIndex > fullyFlushedIndex
                ? null
                : current.indexesByKey.tailMap(range.start()).keySet().stream()
                        .takeWhile(key -> range.isBelowEnd(key, 0, key.length))
                        .toList();
    }
}
