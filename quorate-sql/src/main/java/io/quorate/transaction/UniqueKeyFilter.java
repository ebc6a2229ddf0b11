package io.quorate.transaction;

import io.quorate.platform.BackgroundScheduler;
import io.quorate.platform.FileAccess;
import io.quorate.schema.TableDefinition;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.StoredKeyScanner;
import io.quorate.store.payload.StoreException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that a key is absent from a unique secondary index without the seek in RocksDB, whose own filters do not
 * apply because a stored key ends with the primary key. It is built in the background once the seeks have cost about
 * as much as a scan of the index, and again when it is full. Thread-safe.
 *
 * <p>Invariant: a complete filter has every key that is stored or pending. A build first publishes the new filter, then
 * adds the keys in the lock table, and then scans the store. A key is added under its lock, so either its writer sees
 * the new filter, or its lock is still in the lock table, or its commit was applied before the scan.
 */
final class UniqueKeyFilter {
    private static final Logger LOG = LoggerFactory.getLogger(UniqueKeyFilter.class);
    private static final int SEEKS_PER_BUILD_ATTEMPT = 256;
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

    private record IndexLayout(TableLayout table, int indexNumber) {}

    private final UniqueKeyFilters owner;
    private final long keyspaceId;
    private final AtomicLong seekCount = new AtomicLong();
    private final AtomicBoolean building = new AtomicBoolean();
    private volatile IndexLayout layout;
    private volatile Contents contents = Contents.EMPTY;

    /** Corrects an estimate of RocksDB that is too low. Guarded by {@link #building}. */
    private long lastScannedKeyCount;

    UniqueKeyFilter(UniqueKeyFilters owner, TableLayout table, int indexNumber) {
        this.owner = owner;
        layout = new IndexLayout(table, indexNumber);
        keyspaceId = table.getIndex(indexNumber).keyspaceId();
    }

    /** Returns false only if no row has {@code key}, whose lock the caller holds. */
    boolean mayContain(byte[] key) {
        BloomFilter keys = contents.complete();
        if (keys == null || keys.getKeyCount() > keys.getCapacity()) {
            requestBuild();
        }
        return keys == null || keys.mayContain(key);
    }

    /** Records that the caller, which holds the lock of {@code key}, has given that key to a row. */
    void addKey(byte[] key) {
        Contents current = contents;
        if (current.complete() != null) {
            current.complete().addKey(key, key.length);
        }
        if (current.incomplete() != null) {
            current.incomplete().addKey(key, key.length);
        }
    }

    void updateLayout(TableLayout table, int indexNumber) {
        if (table.getVersion() > layout.table().getVersion()) {
            layout = new IndexLayout(table, indexNumber);
        }
    }

    /** Stays false once it is false, because no change makes an existing keyspace unique. */
    boolean isCurrent() {
        TableDefinition table = owner.store
                .getCatalog()
                .findTable(layout.table().getDefinition().id());
        return table != null
                && table.indexes().stream().anyMatch(index -> index.keyspaceId() == keyspaceId && index.unique());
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

    private void requestBuild() {
        if (seekCount.incrementAndGet() % SEEKS_PER_BUILD_ATTEMPT == 0 && building.compareAndSet(false, true)) {
            BackgroundScheduler.createKeyScanner(this::buildIfWorthwhile).start();
        }
    }

    private void buildIfWorthwhile() {
        try {
            long keyCount = Math.max(estimateKeyCount(), lastScannedKeyCount);
            int keysPerSeek = owner.store.isDiskBound() ? SCANNED_KEYS_PER_DISK_SEEK : SCANNED_KEYS_PER_SEEK;
            BloomFilter keys = seekCount.get() * keysPerSeek < keyCount ? null : publishEmptyFilter(keyCount);
            if (keys != null) {
                seekCount.set(0);
                owner.locks.forEachKey(keyspaceId, key -> keys.addKey(key, key.length));
                replaceContents(addStoredKeys(keys));
            }
        } catch (StoreException e) {
            discardContents();
            LOG.warn("cannot build the filter of a unique index: keyspace_id={}: {}", keyspaceId, e.getMessage());
        } finally {
            building.set(false);
        }
    }

    private long estimateKeyCount() {
        try (ReadView view = owner.store.openReadView()) {
            return layout.table().isCurrent(view.getCatalog())
                    ? view.getKeyspace(keyspaceId).estimateKeyCount()
                    : 0;
        }
    }

    /**
     * Returns null, and keeps the present filter, unless there is memory for a useful filter of {@code keyCount} keys.
     */
    private @Nullable BloomFilter publishEmptyFilter(long keyCount) {
        synchronized (owner) {
            long freeCapacity = owner.computeFreeCapacity();
            long capacity = Math.min(2 * keyCount + MIN_CAPACITY, freeCapacity + getCapacity());
            if (capacity < keyCount + keyCount / 4 + MIN_CAPACITY && !isOverloadedFilterUseful(keyCount, capacity)) {
                return null;
            }
            boolean isOffHeap = owner.store.getKeyFilterBytes() > 0;
            if (isOffHeap && capacity > freeCapacity) {
                // Unlike the heap, that memory has no reserve for two filters of one index.
                discardContents();
            }
            BloomFilter keys = new BloomFilter(capacity, isOffHeap);
            contents = new Contents(contents.complete(), keys);
            return keys;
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

    /** Returns false if the layout was superseded or the epoch ended during the scan. */
    private boolean addStoredKeys(BloomFilter keys) {
        lastScannedKeyCount = 0;
        for (byte[] start = {}; start != null; ) {
            long startNanos = System.nanoTime();
            IndexLayout index = layout;
            try (ReadView view = owner.store.openReadView()) {
                if (owner.isClosed() || !index.table().isCurrent(view.getCatalog())) {
                    return false;
                }

                start = addKeysOfView(view, index, start, keys);
            }

            if (start != null) {
                LockSupport.parkNanos(IDLE_TO_SCAN_TIME_RATIO * (System.nanoTime() - startNanos));
            }
        }
        return true;
    }

    /** Returns the key at which the scan continues, or null at the end of the index. */
    private byte @Nullable [] addKeysOfView(ReadView view, IndexLayout index, byte[] start, BloomFilter keys) {
        FileAccess access = owner.store.isDiskBound()
                ? FileAccess.selectDirectIfSupported(owner.store.getProbeFile())
                : FileAccess.CACHED;
        return StoredKeyScanner.scanKeys(view, keyspaceId, start, KEYS_PER_VIEW, access, entry -> {
            keys.addKey(entry.getArray(), index.table().getIndexColumnsLength(index.indexNumber(), entry.getArray()));
            if (++lastScannedKeyCount % KEYS_PER_YIELD == 0) {
                BackgroundScheduler.yieldProcessor();
            }
        });
    }
}
