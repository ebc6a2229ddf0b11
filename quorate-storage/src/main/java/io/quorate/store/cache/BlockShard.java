package io.quorate.store.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.quorate.base.ByteWriter;
import io.quorate.platform.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.concurrent.locks.StampedLock;

/**
 * A ring buffer of blocks with a set-associative index. A new block overwrites the oldest ones, and a hit in the oldest
 * third appends its block again. Thread-safe; a reader validates its copy afterwards.
 *
 * <p>A bucket is one cache line of four slots. A slot is a block's id and its position, which is the number of bytes that
 * were appended before it. The ring holds each block after its length.
 */
final class BlockShard {
    private static final ValueLayout.OfLong BIG_ENDIAN_LONG =
            ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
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
        ring = memory.asSlice(buckets.byteSize());
        maxBlockBytes = (int) Math.min(MAX_BLOCK_BYTES, ring.byteSize() / 4);
        capacity = ring.byteSize() - Integer.BYTES - maxBlockBytes;
        // Position 0 is then already overwritten, so a zeroed slot refers to no block.
        endPosition = 2 * capacity;
    }

    boolean copyParts(long id, long hash, int offset, int length, ByteWriter target) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            long stamp = lock.tryOptimisticRead();
            if (stamp == 0) {
                Thread.onSpinWait();
                continue;
            }
            long slot = findSlot(id, hash);
            long position = slot == NO_SLOT ? 0 : readPosition(slot);
            if (slot != NO_SLOT) {
                copyFromRing(position, offset, length, target);
            }
            boolean isAging = endPosition - position > capacity - capacity / 3;
            if (lock.validate(stamp)) {
                if (slot != NO_SLOT && isAging) {
                    renewBlock(slot, stamp);
                }
                return slot != NO_SLOT;
            }
        }
        return false;
    }

    /** Stays within the ring even if an append overwrites the block meanwhile. */
    private void copyFromRing(long position, int offset, int length, ByteWriter target) {
        long start = Math.floorMod(position, capacity);
        int blockBytes = Math.clamp(ring.get(JAVA_INT_UNALIGNED, start), 0, maxBlockBytes);
        target.reset();
        target.reserve(blockBytes);
        if (offset < blockBytes) {
            int count = Math.min(length, blockBytes - offset);
            MemorySegment.copy(ring, JAVA_BYTE, start + Integer.BYTES + offset, target.array(), offset, count);
        }
        if (blockBytes >= Long.BYTES) {
            target.truncate(blockBytes - Long.BYTES);
            target.writeLong(ring.get(BIG_ENDIAN_LONG, start + Integer.BYTES + target.length()));
        }
    }

    private void renewBlock(long slot, long readStamp) {
        long stamp = lock.tryConvertToWriteLock(readStamp);
        if (stamp != 0) {
            try {
                long start = readPosition(slot) % capacity;
                int length = ring.get(JAVA_INT_UNALIGNED, start);
                appendBlock(slot, ring.asSlice(start + Integer.BYTES, length));
            } finally {
                lock.unlockWrite(stamp);
            }
        }
    }

    void offerBlock(long id, long hash, byte[] array, int offset, int length) {
        long stamp = length <= maxBlockBytes ? lock.tryWriteLock() : 0;
        if (stamp == 0) {
            return;
        }
        try {
            if (findSlot(id, hash) == NO_SLOT) {
                long slot = findOldestSlot(hash);
                buckets.set(JAVA_LONG, slot, id);
                appendBlock(slot, MemorySegment.ofArray(array).asSlice(offset, length));
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    /** {@code block} may be the part of the ring that is overwritten. */
    private void appendBlock(long slot, MemorySegment block) {
        long start = endPosition % capacity;
        MemorySegment.copy(block, 0, ring, start + Integer.BYTES, block.byteSize());
        ring.set(JAVA_INT_UNALIGNED, start, (int) block.byteSize());
        buckets.set(JAVA_LONG, slot + Long.BYTES, endPosition);
        endPosition += Integer.BYTES + block.byteSize();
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
        return buckets.get(JAVA_LONG, slot + Long.BYTES);
    }

    private long getBucketOffset(long hash) {
        return (((hash >>> Integer.SIZE) * bucketCount) >>> Integer.SIZE) * BUCKET_BYTES;
    }
}
