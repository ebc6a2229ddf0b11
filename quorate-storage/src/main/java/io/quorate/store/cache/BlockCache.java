package io.quorate.store.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.quorate.base.ByteWriter;
import io.quorate.platform.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A cache of immutable blocks outside the heap, which evicts about the least recently used. A hit copies the block, so no
 * reader pins memory or waits. Thread-safe until it is closed.
 */
public final class BlockCache implements AutoCloseable {
    public static final int NOT_CACHED = -1;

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
        long hash = computeHash(id);
        return selectShard(hash).copyBlock(id, hash, target);
    }

    /**
     * Copies one cache line of a block, from {@code offset} on, and touches no other part of it. Returns the block's tag, or
     * {@link #NOT_CACHED}. Bytes beyond the end of the block are arbitrary.
     */
    public int copyLine(long id, int offset, byte[] target) {
        long hash = computeHash(id);
        return selectShard(hash).copyLine(id, hash, offset, target);
    }

    /**
     * Loads the index entry of a block into the processor's cache. Java has no prefetch instruction, but the processor
     * continues past a load whose value nothing waits for. The result is arbitrary; store it, so that the load is compiled.
     */
    public long prefetchSlot(long id) {
        long hash = computeHash(id);
        return selectShard(hash).prefetchSlot(hash);
    }

    /** Returns the location for {@link #prefetchLines} of what {@link #copyLine} reads. */
    public long locateLine(long id, int offset) {
        long hash = computeHash(id);
        return selectShard(hash).locateByte(id, hash, offset)
                - memory.getSegment().address();
    }

    /** Like {@link #prefetchSlot}. The loop is so short that the processor starts all of its loads together. */
    public long prefetchLines(long[] locations, int count) {
        MemorySegment segment = memory.getSegment();
        long bits = 0;
        for (int i = 0; i < count; i++) {
            bits += segment.get(JAVA_BYTE, locations[i]);
        }
        return bits;
    }

    /** Returns whether the block is cached, which counts as a use. */
    public boolean hasBlock(long id) {
        long hash = computeHash(id);
        return selectShard(hash).hasBlock(id, hash);
    }

    /** Caches a block, unless it is too large or another thread is changing its shard. */
    public void offerBlock(long id, byte[] array, int offset, int length) {
        offerBlock(id, array, offset, length, 0);
    }

    /** {@code tag} is a number below 64 that {@link #copyLine} returns. */
    public void offerBlock(long id, byte[] array, int offset, int length, int tag) {
        long hash = computeHash(id);
        selectShard(hash)
                .offerBlock(id, hash, array, offset, length, Objects.checkIndex(tag, NativeMemory.CACHE_LINE_BYTES));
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
