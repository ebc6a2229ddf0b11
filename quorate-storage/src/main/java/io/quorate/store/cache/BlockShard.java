package io.quorate.store.cache;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.quorate.base.ByteWriter;
import io.quorate.platform.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.locks.StampedLock;

/**
 * A ring buffer of blocks with a set-associative index. A new block overwrites the oldest ones, and a hit in the oldest
 * third appends its block again. Thread-safe; a reader validates its copy afterwards.
 *
 * <p>A bucket is one cache line of four slots. A slot is a block's id and its position, which is the number of bytes that
 * were appended before it. The ring holds each block after its length, from the start of a cache line. The low bits of a
 * position are therefore free for the block's tag.
 */
final class BlockShard {
    private static final int LINE_BYTES = NativeMemory.CACHE_LINE_BYTES;
    private static final long TAG_MASK = LINE_BYTES - 1;
    private static final int BUCKET_BYTES = NativeMemory.CACHE_LINE_BYTES;
    private static final int SLOT_BYTES = 2 * Long.BYTES;
    /** Fills a quarter of the slots with blocks of 4 KiB. */
    private static final int SHARD_BYTES_PER_BUCKET = 4096;

    private static final int MAX_BLOCK_BYTES = 64 << 10;
    private static final long NO_SLOT = -1;
    /** About the time of an append. Beyond it the writer is preempted, and a disk read is faster. */
    private static final int MAX_ATTEMPT_COUNT = 64;

    private final StampedLock lock = new StampedLock();
    private final long bucketCount;
    private final MemorySegment buckets;
    private final MemorySegment ring;
    private final int maxBlockBytes;
    /** A block that starts below this offset extends past it instead of wrapping around. */
    private final long capacity;

    private long endPosition;

    /** {@code memory} must be zeroed. */
    BlockShard(MemorySegment memory) {
        bucketCount = memory.byteSize() / SHARD_BYTES_PER_BUCKET;
        buckets = memory.asSlice(0, bucketCount * BUCKET_BYTES);
        ring = memory.asSlice(buckets.byteSize() + LINE_BYTES - Integer.BYTES);
        maxBlockBytes = (int) Math.min(MAX_BLOCK_BYTES, ring.byteSize() / 4);
        capacity = (ring.byteSize() - Integer.BYTES - maxBlockBytes) & -LINE_BYTES;
        // Position 0 is then already overwritten, so a zeroed slot refers to no block.
        endPosition = 2 * capacity;
    }

    boolean copyBlock(long id, long hash, ByteWriter target) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            long stamp = lock.tryOptimisticRead();
            long slot = findSlot(id, hash);
            if (slot != NO_SLOT) {
                long start = findStart(slot);
                // An append may be overwriting the length.
                int blockBytes = Math.clamp(ring.get(JAVA_INT_UNALIGNED, start), 0, maxBlockBytes);
                target.reset();
                target.reserve(blockBytes);
                MemorySegment.copy(ring, start + Integer.BYTES, MemorySegment.ofArray(target.array()), 0, blockBytes);
            }
            if (finishRead(slot, stamp)) {
                return slot != NO_SLOT;
            }
        }
        return false;
    }

    int copyLine(long id, long hash, int offset, byte[] target) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && offset <= maxBlockBytes - LINE_BYTES; attempt++) {
            long stamp = lock.tryOptimisticRead();
            long slot = findSlot(id, hash);
            int tag = BlockCache.NOT_CACHED;
            if (slot != NO_SLOT) {
                tag = readTag(slot);
                MemorySegment.copy(
                        ring, findStart(slot) + Integer.BYTES + offset, MemorySegment.ofArray(target), 0, LINE_BYTES);
            }
            if (finishRead(slot, stamp)) {
                return tag;
            }
        }
        return BlockCache.NOT_CACHED;
    }

    long prefetchSlot(long hash) {
        return buckets.get(JAVA_LONG, getBucketOffset(hash));
    }

    /** Returns the address of a byte in the ring, which is arbitrary unless the block is cached. */
    long locateByte(long id, long hash, int offset) {
        long slot = offset < maxBlockBytes ? findSlot(id, hash) : NO_SLOT;
        return ring.address() + (slot == NO_SLOT ? 0 : findStart(slot) + Integer.BYTES + offset);
    }

    boolean hasBlock(long id, long hash) {
        long stamp = lock.tryOptimisticRead();
        long slot = findSlot(id, hash);
        return finishRead(slot, stamp) && slot != NO_SLOT;
    }

    /** Stays within the ring even if an append changes the slot meanwhile. */
    private long findStart(long slot) {
        return Math.floorMod(readPosition(slot), capacity);
    }

    /** Returns whether what was read since {@code stamp} is valid, and then renews an aging block. */
    private boolean finishRead(long slot, long stamp) {
        boolean isAging = slot != NO_SLOT && endPosition - readPosition(slot) > capacity - capacity / 3;
        if (!lock.validate(stamp)) {
            Thread.onSpinWait();
            return false;
        }
        if (isAging) {
            renewBlock(slot, stamp);
        }
        return true;
    }

    private void renewBlock(long slot, long readStamp) {
        long stamp = lock.tryConvertToWriteLock(readStamp);
        if (stamp != 0) {
            try {
                long start = readPosition(slot) % capacity;
                int length = ring.get(JAVA_INT_UNALIGNED, start);
                appendBlock(slot, ring.asSlice(start + Integer.BYTES, length), readTag(slot));
            } finally {
                lock.unlockWrite(stamp);
            }
        }
    }

    void offerBlock(long id, long hash, byte[] array, int offset, int length, int tag) {
        long stamp = length <= maxBlockBytes ? lock.tryWriteLock() : 0;
        if (stamp == 0) {
            return;
        }
        try {
            if (findSlot(id, hash) == NO_SLOT) {
                long slot = findOldestSlot(hash);
                buckets.set(JAVA_LONG, slot, id);
                appendBlock(slot, MemorySegment.ofArray(array).asSlice(offset, length), tag);
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    /** {@code block} may be the part of the ring that is overwritten. */
    private void appendBlock(long slot, MemorySegment block, int tag) {
        long start = endPosition % capacity;
        MemorySegment.copy(block, 0, ring, start + Integer.BYTES, block.byteSize());
        ring.set(JAVA_INT_UNALIGNED, start, (int) block.byteSize());
        buckets.set(JAVA_LONG, slot + Long.BYTES, endPosition | tag);
        endPosition += (Integer.BYTES + block.byteSize() + LINE_BYTES - 1) & -LINE_BYTES;
    }

    private long findSlot(long id, long hash) {
        long bucket = getBucketOffset(hash);
        for (long slot = bucket; slot < bucket + BUCKET_BYTES; slot += SLOT_BYTES) {
            if (buckets.get(JAVA_LONG, slot) == id && endPosition - readPosition(slot) <= capacity) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    private long findOldestSlot(long hash) {
        long bucket = getBucketOffset(hash);
        long oldest = bucket;
        for (long slot = bucket; slot < bucket + BUCKET_BYTES; slot += SLOT_BYTES) {
            oldest = readPosition(slot) < readPosition(oldest) ? slot : oldest;
        }
        return oldest;
    }

    private long readPosition(long slot) {
        return buckets.get(JAVA_LONG, slot + Long.BYTES) & ~TAG_MASK;
    }

    private int readTag(long slot) {
        return (int) (buckets.get(JAVA_LONG, slot + Long.BYTES) & TAG_MASK);
    }

    private long getBucketOffset(long hash) {
        return (((hash >>> Integer.SIZE) * bucketCount) >>> Integer.SIZE) * BUCKET_BYTES;
    }
}
