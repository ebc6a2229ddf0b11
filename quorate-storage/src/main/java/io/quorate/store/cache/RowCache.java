package io.quorate.store.cache;

import io.quorate.platform.NativeMemory;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A write-through cache of the newest version of rows, outside the heap. A hit costs two dependent memory accesses,
 * where RocksDB needs dozens. Once it is full, it admits a row only at the second miss, so that rows which are used once
 * do not evict the hot ones (journal/memory-budget.md). Thread-safe until it is closed.
 *
 * <p>Sequence numbers order writes and snapshots: a snapshot contains the writes whose number is at most its own. The
 * writer must record every write here before any reader has a snapshot that contains it.
 */
public final class RowCache implements AutoCloseable {
    private static final int SHARD_COUNT = 16;
    private static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final long MIN_ALIGNED_BYTES = 256L << 20;

    private final NativeMemory memory;
    private final Prefaulter prefaulter = new Prefaulter();
    private final CacheShard[] shards = new CacheShard[SHARD_COUNT];

    /** Memory becomes resident only as rows fill it, up to {@code capacityBytes} or a lower {@link #setLimit limit}. */
    public RowCache(long capacityBytes) {
        // A partly used huge page is resident as a whole, so each region of a large cache starts at one.
        int alignmentBytes = capacityBytes >= MIN_ALIGNED_BYTES ? HUGE_PAGE_BYTES : NativeMemory.CACHE_LINE_BYTES;
        memory = new NativeMemory(capacityBytes, alignmentBytes);
        long shardBytes = capacityBytes / SHARD_COUNT / alignmentBytes * alignmentBytes;
        Arrays.setAll(
                shards,
                index -> new CacheShard(
                        memory.getSegment().asSlice(index * shardBytes, shardBytes), alignmentBytes, prefaulter));
    }

    /** Returns the row in the snapshot at {@code snapshotSequence}, or null if the cache does not know it. */
    public byte @Nullable [] findRow(RowKey key, long snapshotSequence) {
        return selectShard(key).findRow(key, snapshotSequence);
    }

    /** Caches a row that was read from the snapshot at {@code snapshotSequence}, unless it may have changed since. */
    public void offerRow(RowKey key, byte[] row, long snapshotSequence) {
        selectShard(key).offerRow(key, row, snapshotSequence, false);
    }

    /** Like {@link #offerRow}, for a row that is known to be hot. A full cache admits it at once. */
    public void insertRow(RowKey key, byte[] row, long snapshotSequence) {
        selectShard(key).offerRow(key, row, snapshotSequence, true);
    }

    /** Records the write at {@code sequence}, which is a deletion if {@code row} is null. */
    public void recordWrite(RowKey key, byte @Nullable [] row, long sequence) {
        selectShard(key).recordWrite(key, row, sequence);
    }

    /** Drops the rows beyond {@code limitBytes} and returns their memory to the kernel. The index does not shrink. */
    public synchronized void setLimit(long limitBytes) {
        for (CacheShard shard : shards) {
            shard.setLimit(limitBytes / SHARD_COUNT);
        }
    }

    public long getUsedBytes() {
        return Arrays.stream(shards).mapToLong(CacheShard::getUsedBytes).sum();
    }

    /** Returns true only if no write to {@code key} that precedes this call has a higher number than {@code sequence}. */
    public boolean isUnchangedSince(RowKey key, long sequence) {
        return selectShard(key).validateUnchangedSince(key, sequence);
    }

    /** Passes the keys of the rows that were used again after they were cached to {@code visitor}, until it returns false. */
    public void visitHotKeys(Predicate<RowKey> visitor) {
        for (CacheShard shard : shards) {
            if (!shard.visitHotKeys(visitor)) {
                return;
            }
        }
    }

    private CacheShard selectShard(RowKey key) {
        return shards[(int) (key.hash >>> Integer.SIZE) & (SHARD_COUNT - 1)];
    }

    @Override
    public void close() {
        prefaulter.close();
        memory.close();
    }
}
