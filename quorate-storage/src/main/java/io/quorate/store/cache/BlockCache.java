package io.quorate.store.cache;

import io.quorate.base.ByteWriter;
import io.quorate.platform.NativeMemory;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A cache of immutable blocks outside the heap, which evicts about the least recently used. A hit copies the block, so no
 * reader pins memory or waits. Thread-safe until it is closed.
 */
public final class BlockCache implements AutoCloseable {
    private static final int MAX_SHARD_COUNT = 16;
    private static final long MIN_SHARD_BYTES = 1 << 20;
    /** 2^64 divided by the golden ratio. */
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final NativeMemory memory;
    private final BlockShard[] shards;
    private final AtomicLong nextId = new AtomicLong();

    public BlockCache(long capacityBytes) {
        memory = new NativeMemory(capacityBytes);
        shards = new BlockShard[Integer.highestOneBit(Math.clamp(capacityBytes / MIN_SHARD_BYTES, 1, MAX_SHARD_COUNT))];
        long shardBytes = capacityBytes / shards.length & -NativeMemory.CACHE_LINE_BYTES;
        Arrays.setAll(shards, index -> new BlockShard(memory.getSegment().asSlice(index * shardBytes, shardBytes)));
    }

    /** Returns the first of {@code count} consecutive block ids that no other call returns. */
    public long allocateIds(long count) {
        return nextId.getAndAdd(count);
    }

    /** Replaces the contents of {@code target} with the block, and returns whether it was cached. */
    public boolean copyBlock(long id, ByteWriter target) {
        return copyParts(id, 0, Integer.MAX_VALUE, target);
    }

    /** Like {@link #copyBlock}, but copies only up to {@code length} bytes from {@code offset} on, and the last eight. */
    public boolean copyParts(long id, int offset, int length, ByteWriter target) {
        long hash = computeHash(id);
        return selectShard(hash).copyParts(id, hash, offset, length, target);
    }

    /** Caches a block, unless it is too large or another thread is changing its shard. */
    public void offerBlock(long id, byte[] array, int offset, int length) {
        long hash = computeHash(id);
        selectShard(hash).offerBlock(id, hash, array, offset, length);
    }

    private static long computeHash(long id) {
        long product = id * HASH_MULTIPLIER;
        return (product ^ (product >>> Integer.SIZE)) * HASH_MULTIPLIER;
    }

    private BlockShard selectShard(long hash) {
        return shards[(int) (hash >>> Short.SIZE) & (shards.length - 1)];
    }

    @Override
    public void close() {
        memory.close();
    }
}
