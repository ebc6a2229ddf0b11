package io.quorate.store.cache;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.quorate.platform.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative hash index over an {@link EntryRing}. Thread-safe; a reader never waits.
 *
 * <p>A bucket is one cache line: the sequence number of the last write to any key that hashes to it, and seven slots.
 * A slot holds the top byte of a key's hash and the position of its entry.
 *
 * <p>Invariant: an entry that a slot refers to is the newest version of its row. It is therefore also the version in
 * every snapshot at or after the bucket's sequence number.
 */
final class CacheShard {
    private static final int BUCKET_BYTES = NativeMemory.CACHE_LINE_BYTES;
    /** Fills half of the slots with rows of 200 bytes. */
    private static final int SHARD_BYTES_PER_BUCKET = 768;

    private static final long POSITION_MASK = -1L >>> Byte.SIZE;
    private static final long NO_SLOT = -1;
    private static final int PREFAULT_STEP_BYTES = 1 << 20;

    private final StampedLock lock = new StampedLock();
    private final MemorySegment memory;
    private final Prefaulter prefaulter;
    private final long bucketCount;
    private final MemorySegment buckets;
    private final EntryRing entries;
    private long prefaultedBytes;

    /** {@code memory} must be zeroed. */
    CacheShard(MemorySegment memory, Prefaulter prefaulter) {
        this.memory = memory;
        this.prefaulter = prefaulter;
        bucketCount = memory.byteSize() / SHARD_BYTES_PER_BUCKET;
        buckets = memory.asSlice(0, bucketCount * BUCKET_BYTES);
        entries = new EntryRing(memory.asSlice(buckets.byteSize()));
    }

    byte @Nullable [] findRow(RowKey key, long snapshotSequence) {
        long stamp = lock.tryOptimisticRead();
        long slotOffset = isUnchangedSince(key, snapshotSequence) ? findSlot(key) : NO_SLOT;
        byte[] row = slotOffset == NO_SLOT ? null : entries.readRow(readPosition(slotOffset), key);
        return lock.validate(stamp) ? row : null;
    }

    void offerRow(RowKey key, byte[] row, long snapshotSequence) {
        long stamp = lock.tryWriteLock();
        if (stamp == 0) {
            return;
        }
        try {
            if (isUnchangedSince(key, snapshotSequence)) {
                replaceEntry(key, row);
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    void recordWrite(RowKey key, byte @Nullable [] row, long sequence) {
        long stamp = lock.writeLock();
        try {
            buckets.set(JAVA_LONG, getBucketOffset(key), sequence);
            replaceEntry(key, row);
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    private boolean isUnchangedSince(RowKey key, long sequence) {
        return buckets.get(JAVA_LONG, getBucketOffset(key)) <= sequence;
    }

    private void replaceEntry(RowKey key, byte @Nullable [] row) {
        long slotOffset = findSlot(key);
        if (slotOffset != NO_SLOT) {
            // Otherwise every version of a hot row would evict another row.
            if (row != null && entries.tryReplaceRow(readPosition(slotOffset), key, row)) {
                return;
            }
            buckets.set(JAVA_LONG, slotOffset, 0);
        }
        if (row != null && EntryRing.canHold(key, row.length)) {
            buckets.set(JAVA_LONG, findOldestSlot(key), (key.hash & ~POSITION_MASK) | entries.appendEntry(key, row));
            prefaultAhead();
        }
    }

    private void prefaultAhead() {
        long usedBytes = buckets.byteSize() + entries.getAppendedBytes();
        long targetBytes = Math.min(memory.byteSize(), (usedBytes / PREFAULT_STEP_BYTES + 2) * PREFAULT_STEP_BYTES);
        if (targetBytes > prefaultedBytes) {
            prefaulter.prefaultMemory(memory.asSlice(prefaultedBytes, targetBytes - prefaultedBytes));
            prefaultedBytes = targetBytes;
        }
    }

    private long findSlot(RowKey key) {
        long bucketOffset = getBucketOffset(key);
        for (long offset = bucketOffset + Long.BYTES; offset < bucketOffset + BUCKET_BYTES; offset += Long.BYTES) {
            long slot = buckets.get(JAVA_LONG, offset);
            if (((slot ^ key.hash) & ~POSITION_MASK) == 0 && entries.hasKey(slot & POSITION_MASK, key)) {
                return offset;
            }
        }
        return NO_SLOT;
    }

    private long findOldestSlot(RowKey key) {
        long bucketOffset = getBucketOffset(key);
        long oldestOffset = bucketOffset + Long.BYTES;
        for (long offset = oldestOffset; offset < bucketOffset + BUCKET_BYTES; offset += Long.BYTES) {
            oldestOffset = readPosition(offset) < readPosition(oldestOffset) ? offset : oldestOffset;
        }
        return oldestOffset;
    }

    private long readPosition(long slotOffset) {
        return buckets.get(JAVA_LONG, slotOffset) & POSITION_MASK;
    }

    private long getBucketOffset(RowKey key) {
        return ((Integer.toUnsignedLong((int) key.hash) * bucketCount) >>> Integer.SIZE) * BUCKET_BYTES;
    }
}
