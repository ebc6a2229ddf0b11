package io.quorate.store.cache;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.quorate.platform.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative hash index over an {@link EntryRing}. Thread-safe; a reader never waits.
 *
 * <p>A bucket is one cache line: the sequence number of the last write to any key that hashes to it, and seven slots.
 * A slot holds the top byte of a key's hash, whether its entry has been used again, and the position of that entry. A slot without an entry is a ghost, which
 * remembers a recent miss. The buckets grow one at a time, by linear hashing.
 *
 * <p>Invariant: an entry that a slot refers to is the newest version of its row. It is therefore also the version in
 * every snapshot at or after the bucket's sequence number.
 */
final class CacheShard {
    private static final int BUCKET_BYTES = NativeMemory.CACHE_LINE_BYTES;
    private static final int SLOTS_PER_BUCKET = 7;
    /** Fills half of the slots with rows of 200 bytes. */
    private static final int SHARD_BYTES_PER_BUCKET = 768;

    private static final int MAX_INITIAL_BUCKET_COUNT = 1024;
    private static final long HASH_MASK = ~(-1L >>> Byte.SIZE);
    private static final long HOT_FLAG = Long.lowestOneBit(HASH_MASK) >>> 1;
    private static final long POSITION_MASK = HOT_FLAG - 1;
    private static final VarHandle SLOT = JAVA_LONG.varHandle();
    private static final long NO_SLOT = -1;

    // The positions of ghosts. No entry has them.
    private static final long MISSED_BY_READ = 1;
    private static final long MISSED_BY_WRITE = 2;

    private final StampedLock lock = new StampedLock();
    private final Prefaulter prefaulter;
    private final MemorySegment buckets;
    private final MemorySegment entryMemory;
    private final EntryRing entries;
    private int bucketCount;
    private int maxBucketCount;
    private long entryLimitBytes;
    private long prefaultedBucketBytes;
    private long prefaultedEntryBytes;

    /** {@code memory} must be zeroed. */
    CacheShard(MemorySegment memory, int alignmentBytes, Prefaulter prefaulter) {
        this.prefaulter = prefaulter;
        maxBucketCount = Math.toIntExact(memory.byteSize() / SHARD_BYTES_PER_BUCKET);
        bucketCount = Math.min(maxBucketCount, MAX_INITIAL_BUCKET_COUNT);
        buckets = memory.asSlice(0, (long) maxBucketCount * BUCKET_BYTES);
        entryMemory = memory.asSlice(Math.ceilDiv(buckets.byteSize(), alignmentBytes) * alignmentBytes);
        entries = new EntryRing(entryMemory);
        entryLimitBytes = entryMemory.byteSize();
    }

    /** Calls must not overlap. */
    void setLimit(long limitBytes) {
        long releasedOffset;
        long releasedEnd;
        long stamp = lock.writeLock();
        try {
            maxBucketCount = Math.clamp(
                    limitBytes / SHARD_BYTES_PER_BUCKET, bucketCount, (int) (buckets.byteSize() / BUCKET_BYTES));
            releasedEnd = entryLimitBytes;
            entryLimitBytes =
                    entries.setLimit(Math.max(limitBytes / 4, limitBytes - (long) maxBucketCount * BUCKET_BYTES));
            releasedOffset = entryLimitBytes;
            prefaultedEntryBytes = Math.min(prefaultedEntryBytes, entryLimitBytes);
        } finally {
            lock.unlockWrite(stamp);
        }
        if (releasedOffset < releasedEnd) {
            // A huge page may extend beyond the previous limit.
            NativeMemory.releasePages(entryMemory.asSlice(releasedOffset));
        }
    }

    /** Takes no lock, so the result may be outdated. */
    long getUsedBytes() {
        return (long) bucketCount * BUCKET_BYTES + entries.getUsedBytes();
    }

    byte @Nullable [] findRow(RowKey key, long snapshotSequence) {
        long stamp = lock.tryOptimisticRead();
        long slotOffset = isUnchangedSince(key, snapshotSequence) ? findSlot(key) : NO_SLOT;
        if (slotOffset == NO_SLOT) {
            return null;
        }
        long slot = buckets.get(JAVA_LONG, slotOffset);
        long position = slot & POSITION_MASK;
        byte[] row = entries.readRow(position, key);
        // The conversion succeeds only if nothing was written since the optimistic read began.
        long writeStamp = entries.isOld(position) ? lock.tryConvertToWriteLock(stamp) : 0;
        if (writeStamp == 0) {
            if (!lock.validate(stamp)) {
                return null;
            }
            if ((slot & HOT_FLAG) == 0) {
                // Fails if a writer has changed the slot since.
                var _ = (boolean) SLOT.compareAndSet(buckets, slotOffset, slot, slot | HOT_FLAG);
            }
            return row;
        }
        try {
            appendEntry(slotOffset, key, row);
            markHot(slotOffset);
        } finally {
            lock.unlockWrite(writeStamp);
        }
        return row;
    }

    void offerRow(RowKey key, byte[] row, long snapshotSequence, boolean isHot) {
        long stamp = isHot ? lock.writeLock() : lock.tryWriteLock();
        if (stamp == 0) {
            return;
        }
        try {
            if (isUnchangedSince(key, snapshotSequence) && findSlot(key) == NO_SLOT) {
                admitRow(key, row, MISSED_BY_READ, isHot);
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    void recordWrite(RowKey key, byte @Nullable [] row, long sequence) {
        long stamp = lock.writeLock();
        try {
            buckets.set(JAVA_LONG, getBucketOffset(key), sequence);
            long slotOffset = findSlot(key);
            if (slotOffset == NO_SLOT) {
                if (row != null) {
                    admitRow(key, row, MISSED_BY_WRITE, false);
                }
            } else if (row == null || !EntryRing.canHold(key, row.length)) {
                buckets.set(JAVA_LONG, slotOffset, 0);
            } else {
                // Without the replacement, every version of a hot row would evict another row.
                if (!entries.tryReplaceRow(readPosition(slotOffset), key, row)) {
                    appendEntry(slotOffset, key, row);
                }
                markHot(slotOffset);
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    private void markHot(long slotOffset) {
        buckets.set(JAVA_LONG, slotOffset, buckets.get(JAVA_LONG, slotOffset) | HOT_FLAG);
    }

    /** Returns false if {@code visitor} did. */
    boolean visitHotKeys(Predicate<RowKey> visitor) {
        for (long offset = 0; offset < (long) bucketCount * BUCKET_BYTES; offset += Long.BYTES) {
            boolean isHotSlot = offset % BUCKET_BYTES != 0 && (buckets.get(JAVA_LONG, offset) & HOT_FLAG) != 0;
            RowKey key = isHotSlot ? findKey(offset) : null;
            if (key != null && !visitor.test(key)) {
                return false;
            }
        }
        return true;
    }

    /** Returns null if the slot has no entry, or if a write interferes. */
    private @Nullable RowKey findKey(long slotOffset) {
        long stamp = lock.tryOptimisticRead();
        long position = readPosition(slotOffset);
        RowKey key = entries.hasEntry(position) ? entries.readKey(position) : null;
        return lock.validate(stamp) ? key : null;
    }

    /** Like {@link #isUnchangedSince} without the lock, and false if a write interferes. */
    boolean validateUnchangedSince(RowKey key, long sequence) {
        long stamp = lock.tryOptimisticRead();
        return isUnchangedSince(key, sequence) && lock.validate(stamp);
    }

    private boolean isUnchangedSince(RowKey key, long sequence) {
        return buckets.get(JAVA_LONG, getBucketOffset(key)) <= sequence;
    }

    /** Adds a row that has no entry, or only its ghost if it would evict another row and has not been missed before. */
    private void admitRow(RowKey key, byte[] row, long missKind, boolean isHot) {
        if (!EntryRing.canHold(key, row.length)) {
            return;
        }
        long slotOffset = findGhost(key);
        // An update reads its row first, and the two count as one miss.
        boolean isRepeated =
                slotOffset != NO_SLOT && (missKind == MISSED_BY_READ || readPosition(slotOffset) != MISSED_BY_READ);
        if (slotOffset == NO_SLOT) {
            slotOffset = selectReplacedSlot(key);
        }
        if (isHot || isRepeated || !(entries.isFull() || entries.hasEntry(readPosition(slotOffset)))) {
            appendEntry(slotOffset, key, row);
            if (bucketCount < maxBucketCount) {
                splitBucket();
            }
        } else {
            writeSlot(slotOffset, key, missKind);
        }
    }

    private void appendEntry(long slotOffset, RowKey key, byte[] row) {
        writeSlot(slotOffset, key, entries.appendEntry(key, row));
        prefaultedEntryBytes =
                prefaulter.prefaultAhead(entryMemory, prefaultedEntryBytes, entries.getUsedBytes(), entryLimitBytes);
    }

    /** Adds one bucket, and moves the entries that now hash to it. */
    private void splitBucket() {
        long newOffset = (long) bucketCount * BUCKET_BYTES;
        long oldOffset = (long) (bucketCount - Integer.highestOneBit(bucketCount)) * BUCKET_BYTES;
        bucketCount++;
        buckets.set(JAVA_LONG, newOffset, buckets.get(JAVA_LONG, oldOffset));
        for (long offset = Long.BYTES; offset < BUCKET_BYTES; offset += Long.BYTES) {
            long position = readPosition(oldOffset + offset);
            if (position != 0
                    && entries.hasEntry(position)
                    && getBucketOffset(entries.readKey(position)) == newOffset) {
                buckets.set(JAVA_LONG, newOffset + offset, buckets.get(JAVA_LONG, oldOffset + offset));
                buckets.set(JAVA_LONG, oldOffset + offset, 0);
            }
        }
        prefaultedBucketBytes = prefaulter.prefaultAhead(
                buckets, prefaultedBucketBytes, newOffset, (long) maxBucketCount * BUCKET_BYTES);
    }

    private long findSlot(RowKey key) {
        long bucketOffset = getBucketOffset(key);
        for (long offset = bucketOffset + Long.BYTES; offset < bucketOffset + BUCKET_BYTES; offset += Long.BYTES) {
            long slot = buckets.get(JAVA_LONG, offset);
            if (hasHashOf(slot, key) && entries.hasKey(slot & POSITION_MASK, key)) {
                return offset;
            }
        }
        return NO_SLOT;
    }

    private long findGhost(RowKey key) {
        long bucketOffset = getBucketOffset(key);
        for (long offset = bucketOffset + Long.BYTES; offset < bucketOffset + BUCKET_BYTES; offset += Long.BYTES) {
            long slot = buckets.get(JAVA_LONG, offset);
            if (slot != 0 && hasHashOf(slot, key) && !entries.hasEntry(slot & POSITION_MASK)) {
                return offset;
            }
        }
        return NO_SLOT;
    }

    private static boolean hasHashOf(long slot, RowKey key) {
        return ((slot ^ key.hash) & HASH_MASK) == 0;
    }

    /** Returns an empty slot, or else a ghost that depends on the hash, or else the slot of the oldest entry. */
    private long selectReplacedSlot(RowKey key) {
        long firstOffset = getBucketOffset(key) + Long.BYTES;
        int startIndex = (int) (key.hash >>> 40) % SLOTS_PER_BUCKET;
        long oldestOffset = firstOffset;
        long ghostOffset = NO_SLOT;
        for (int i = 0; i < SLOTS_PER_BUCKET; i++) {
            long offset = firstOffset + (long) Long.BYTES * ((startIndex + i) % SLOTS_PER_BUCKET);
            long position = readPosition(offset);
            if (position == 0) {
                return offset;
            }
            if (ghostOffset == NO_SLOT && !entries.hasEntry(position)) {
                ghostOffset = offset;
            }
            oldestOffset = position < readPosition(oldestOffset) ? offset : oldestOffset;
        }
        return ghostOffset != NO_SLOT ? ghostOffset : oldestOffset;
    }

    private long readPosition(long slotOffset) {
        return buckets.get(JAVA_LONG, slotOffset) & POSITION_MASK;
    }

    private void writeSlot(long slotOffset, RowKey key, long position) {
        buckets.set(JAVA_LONG, slotOffset, (key.hash & HASH_MASK) | position);
    }

    private long getBucketOffset(RowKey key) {
        // A reader races with splits, so it reads the count once.
        int count = bucketCount;
        int splitBit = Integer.highestOneBit(count);
        int index = (int) key.hash & (splitBit | (splitBit - 1));
        return (long) (index < count ? index : index - splitBit) * BUCKET_BYTES;
    }
}
