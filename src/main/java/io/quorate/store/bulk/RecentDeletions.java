package io.quorate.store.bulk;

import io.quorate.store.Applier;
import io.quorate.store.WriteTracker;
import io.quorate.store.entry.KeyRange;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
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

    /** The keys with the log index of their last deletion. Deletions up to {@code missingIndex} may be absent. */
    private static final class KeySet {
        final ConcurrentSkipListMap<byte[], Long> indexesByKey = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
        final AtomicLong byteCount = new AtomicLong();
        final boolean isInitial;
        volatile long missingIndex;

        KeySet(long missingIndex, boolean isInitial) {
            this.isInitial = isInitial;
            this.missingIndex = missingIndex;
        }
    }

    private final Applier applier;

    private volatile KeySet keys;
    private long changeCount;
    private long lastFlushedIndex;

    /** A flush can split the batch that ends at the flushed index, so only the previous flushed index is certain. */
    private long fullyFlushedIndex;

    RecentDeletions(Applier applier) {
        this.applier = applier;
        keys = new KeySet(applier.getCurrentIndex(), true);
    }

    @Override
    public void recordPut() {
        changeCount++;
    }

    @Override
    public void recordDeletion(byte[] array, int keyOffset, int keyLength) {
        changeCount++;
        KeySet current = keys;
        if (current.indexesByKey.put(
                                Arrays.copyOfRange(array, keyOffset, keyOffset + keyLength), applier.getCurrentIndex())
                        == null
                && current.byteCount.addAndGet(keyLength + ENTRY_OVERHEAD_BYTES) > MAX_BYTES) {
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
        current.indexesByKey.forEach((key, index) -> {
            if (index <= fullyFlushedIndex && current.indexesByKey.remove(key, index)) {
                current.byteCount.addAndGet(-key.length - ENTRY_OVERHEAD_BYTES);
            }
        });
    }

    /** Returns the keys in {@code range} in order, or null if the set is incomplete. */
    @Nullable
    List<byte[]> listKeys(KeyRange range) {
        KeySet current = keys;
        return current.missingIndex > fullyFlushedIndex
                ? null
                : current.indexesByKey.tailMap(range.start()).keySet().stream()
                        .takeWhile(key -> range.isBelowEnd(key, 0, key.length))
                        .toList();
    }
}
