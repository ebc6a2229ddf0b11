package io.quorate.store;

import io.quorate.platform.BackgroundScheduler;
import io.quorate.platform.FileAccess;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.payload.StoreException;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that a key is absent from a unique secondary index without the seek in RocksDB, whose own filters do not
 * apply because a stored key ends with the primary key. It is built in the background once the new keys' seeks would have
 * cost about as much as a scan of the index, and again when it is full. Apply maintains it, so a replica has it before
 * its promotion (journal/unique-key-filter.md). Thread-safe.
 *
 * <p>Invariant: a complete filter has every key that a read view can show. Apply adds a key before it writes it. The scan
 * starts after a batch in which apply has seen the new filter, so it finds all keys that apply did not add.
 */
final class UniqueKeyFilter {
    private static final Logger LOG = LoggerFactory.getLogger(UniqueKeyFilter.class);
    private static final int MIN_KEYS_PER_BUILD_ATTEMPT = 256;
    private static final int MAX_KEYS_PER_BUILD_ATTEMPT = 16_384;

    /** A smaller index is scanned so quickly after a promotion that its filter can wait for the first query. */
    static final int MIN_STANDBY_KEY_COUNT = 500_000;

    private static final int SCANNED_KEYS_PER_SEEK = 100;
    /** A seek from the disk costs a random read, in whose time the disk delivers about this many keys sequentially. */
    private static final int SCANNED_KEYS_PER_DISK_SEEK = 2000;

    private static final int MIN_CAPACITY = 4096;
    private static final int KEYS_PER_YIELD = 200;
    /** Limits the scan to about the processor time of the seeks that it will save at 5,000 inserts/s. */
    private static final int IDLE_TO_SCAN_TIME_RATIO = 3;

    /** Bounds the time for which the scan holds a snapshot to some tens of milliseconds. */
    private static final int KEYS_PER_VIEW = 250_000;

    /**
     * Without memory for more, a filter may have this many keys for each that it is sized for: about 17% false
     * positives.
     */
    private static final double MAX_LOAD_FACTOR = 3;

    /** An overloaded filter is replaced only by one whose load factor is lower by this factor. */
    private static final double MIN_LOAD_REDUCTION = 1.5;

    /** The {@code complete} filter answers until the {@code incomplete} one replaces it. */
    private record Contents(
            @Nullable BloomFilter complete, @Nullable BloomFilter incomplete) {
        static final Contents EMPTY = new Contents(null, null);
    }

    private enum BuildPhase {
        IDLE,
        ALLOCATING,
        /** The incomplete filter exists, and apply starts the scan. */
        ALLOCATED,
        SCANNING
    }

    private final UniqueKeyFilters owner;
    private final Keyspace keyspace;
    private final long keyspaceId;

    /** A layout change keeps a keyspace only if its keys have the same encoding. */
    private final KeyCodec codec;

    private final int columnCount;

    /** Apply changes it in the phases IDLE and ALLOCATED, and the task of the build in the others. */
    private volatile BuildPhase phase = BuildPhase.IDLE;

    private volatile Contents contents = Contents.EMPTY;
    private volatile boolean isQueried;

    // Confined to the apply thread.
    private long unfilteredKeyCount;
    private long keyCountAtAttempt;

    /** Corrects an estimate of RocksDB that is too low. Guarded by {@link #phase}. */
    private long lastScannedKeyCount;

    UniqueKeyFilter(UniqueKeyFilters owner, Keyspace keyspace, TableDefinition table, IndexDefinition index) {
        this.owner = owner;
        this.keyspace = keyspace;
        keyspaceId = index.keyspaceId();
        codec = new KeyCodec(table, index);
        columnCount = index.columnIds().size();
    }

    /** Returns false only if no entry that was written before the call has the encoded index columns {@code key}. */
    boolean mayContain(byte[] key) {
        if (!isQueried) {
            isQueried = true;
        }
        BloomFilter keys = contents.complete();
        return keys == null || keys.mayContain(key);
    }

    /** Records the stored key of an entry that apply is adding to {@code batch}. */
    void addKey(byte[] array, int offset, int length, Batch batch) {
        // In this order, so that the scan starts only after this method has seen its filter.
        BuildPhase currentPhase = phase;
        Contents current = contents;
        BloomFilter complete = current.complete();
        BloomFilter incomplete = current.incomplete();
        if (complete != null || incomplete != null) {
            byte[] key = offset == 0 ? array : Arrays.copyOfRange(array, offset, offset + length);
            int columnsLength = codec.getPrefixLength(key, columnCount);
            if (complete != null) {
                complete.addKey(key, columnsLength);
            }
            if (incomplete != null) {
                incomplete.addKey(key, columnsLength);
            }
        }
        if (currentPhase == BuildPhase.ALLOCATED) {
            phase = BuildPhase.SCANNING;
            unfilteredKeyCount = 0;
            keyCountAtAttempt = 0;
            batch.runAfterWrite(() -> owner.startTask(() -> runBuildStep(this::scanIndex)));
        } else if (complete == null || complete.getKeyCount() > complete.getCapacity()) {
            unfilteredKeyCount++;
            if (currentPhase == BuildPhase.IDLE && unfilteredKeyCount - keyCountAtAttempt >= getAttemptInterval()) {
                phase = BuildPhase.ALLOCATING;
                long seekCount = unfilteredKeyCount;
                keyCountAtAttempt = seekCount;
                owner.startTask(() -> runBuildStep(() -> allocateIfWorthwhile(seekCount)));
            }
        }
    }

    private int getAttemptInterval() {
        return isQueried
                ? Math.clamp(getCapacity() / 16, MIN_KEYS_PER_BUILD_ATTEMPT, MAX_KEYS_PER_BUILD_ATTEMPT)
                : MAX_KEYS_PER_BUILD_ATTEMPT;
    }

    /** Call it once no new query can reach this filter. */
    void releaseMemory() {
        owner.removeFilter(this);
    }

    boolean isComplete() {
        return contents.complete() != null;
    }

    long getCapacity() {
        Contents current = contents;
        BloomFilter newest = current.incomplete() == null ? current.complete() : current.incomplete();
        return newest == null ? 0 : newest.getCapacity();
    }

    void discardContents() {
        replaceContents(false);
    }

    /** A filter that was discarded during its scan has missed keys, and is not published. */
    private void replaceContents(boolean isScanComplete) {
        synchronized (owner) {
            Contents previous = contents;
            Contents next = isScanComplete ? new Contents(previous.incomplete(), null) : Contents.EMPTY;
            contents = next;
            Stream.of(previous.complete(), previous.incomplete())
                    .filter(Objects::nonNull)
                    .filter(keys -> !keys.equals(next.complete()))
                    .forEach(BloomFilter::close);
        }
    }

    private void runBuildStep(Supplier<BuildPhase> step) {
        BuildPhase nextPhase = BuildPhase.IDLE;
        try {
            nextPhase = step.get();
        } catch (StoreException e) {
            discardContents();
            LOG.warn("cannot build the filter of a unique index: keyspace_id={}: {}", keyspaceId, e.getMessage());
        } finally {
            phase = nextPhase;
        }
    }

    private BuildPhase allocateIfWorthwhile(long seekCount) {
        // The view keeps the keyspace from releasing this filter meanwhile.
        try (ReadView view = owner.store.openLatestView()) {
            if (!isCurrent(view)) {
                return BuildPhase.IDLE;
            }
            long keyCount = Math.max(keyspace.estimateKeyCount(), lastScannedKeyCount);
            int keysPerSeek = owner.store.isDiskBound() ? SCANNED_KEYS_PER_DISK_SEEK : SCANNED_KEYS_PER_SEEK;
            boolean isWorthwhile =
                    seekCount * keysPerSeek >= keyCount && (isQueried || keyCount >= MIN_STANDBY_KEY_COUNT);
            return isWorthwhile && publishEmptyFilter(keyCount) ? BuildPhase.ALLOCATED : BuildPhase.IDLE;
        }
    }

    private BuildPhase scanIndex() {
        BloomFilter keys = contents.incomplete();
        replaceContents(keys != null && addStoredKeys(keys));
        return BuildPhase.IDLE;
    }

    private boolean isCurrent(ReadView view) {
        return !owner.isClosed() && view.hasKeyspace(keyspaceId, keyspace) && equals(keyspace.getKeyFilter());
    }

    /** Returns false, and keeps the present filter, unless there is memory for a useful one of {@code keyCount} keys. */
    private boolean publishEmptyFilter(long keyCount) {
        synchronized (owner) {
            long freeCapacity = owner.computeFreeCapacity();
            long capacity = Math.min(2 * keyCount + MIN_CAPACITY, freeCapacity + getCapacity());
            if (capacity < keyCount + keyCount / 4 + MIN_CAPACITY && !isOverloadedFilterUseful(keyCount, capacity)) {
                return false;
            }
            boolean isOffHeap = owner.store.getKeyFilterBytes() > 0;
            if (isOffHeap && capacity > freeCapacity) {
                // Unlike the heap, that memory has no reserve for two filters of one index.
                discardContents();
            }
            contents = new Contents(contents.complete(), new BloomFilter(capacity, isOffHeap));
            owner.addFilter(this);
            return true;
        }
    }

    private boolean isOverloadedFilterUseful(long keyCount, long capacity) {
        double loadFactor = (double) keyCount / capacity;
        BloomFilter present = contents.complete();
        return capacity >= MIN_CAPACITY
                && loadFactor <= MAX_LOAD_FACTOR
                && (present == null
                        || present.getKeyCount() >= MIN_LOAD_REDUCTION * loadFactor * present.getCapacity());
    }

    /** Returns false if the keyspace was dropped or the store closed during the scan. */
    private boolean addStoredKeys(BloomFilter keys) {
        lastScannedKeyCount = 0;
        for (byte[] start = {}; start != null; ) {
            long startNanos = System.nanoTime();
            try (ReadView view = owner.store.openLatestView()) {
                if (!isCurrent(view)) {
                    return false;
                }

                start = addKeysOfView(view, start, keys);
            }

            if (start != null) {
                LockSupport.parkNanos(IDLE_TO_SCAN_TIME_RATIO * (System.nanoTime() - startNanos));
            }
        }
        return true;
    }

    /** Returns the key at which the scan continues, or null at the end of the index. */
    private byte @Nullable [] addKeysOfView(ReadView view, byte[] start, BloomFilter keys) {
        FileAccess access = owner.store.isDiskBound()
                ? FileAccess.selectDirectIfSupported(owner.store.getProbeFile())
                : FileAccess.CACHED;
        return StoredKeyScanner.scanKeys(view, keyspaceId, start, KEYS_PER_VIEW, access, entry -> {
            keys.addKey(entry.getArray(), codec.getPrefixLength(entry.getArray(), columnCount));
            if (++lastScannedKeyCount % KEYS_PER_YIELD == 0) {
                BackgroundScheduler.yieldProcessor();
            }
        });
    }
}
