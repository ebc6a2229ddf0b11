package io.quorate.store;

import io.quorate.platform.BlockReader;
import io.quorate.schema.TableDefinition;
import io.quorate.store.cache.RowKey;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.SortedRun;
import io.quorate.store.payload.StoreException;
import io.quorate.store.sst.FileQuery;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/**
 * The state after one batch: a RocksDB snapshot with the catalog and the keyspaces that match it. The apply thread
 * creates it, and all read views that open before the next batch share it.
 */
final class StoreVersion extends ReferenceCounted {
    final Database database;
    final KeyspaceSet keyspaces;
    final Catalog catalog;
    final long appliedIndex;
    final long commitTimeMicros;
    final List<TableDefinition> completeTargets;
    final List<PendingCheck> pendingChecks;
    final Snapshot snapshot;
    final long sequence;
    private final ReadOptions readOptions;

    StoreVersion(
            Database database,
            KeyspaceSet keyspaces,
            Catalog catalog,
            long appliedIndex,
            long commitTimeMicros,
            List<TableDefinition> completeTargets,
            List<PendingCheck> pendingChecks) {
        database.retain();
        keyspaces.retain();
        pendingChecks.forEach(check -> check.keyspaces().forEach(Keyspace::retain));
        this.completeTargets = completeTargets;
        this.pendingChecks = pendingChecks;
        this.database = database;
        this.keyspaces = keyspaces;
        this.catalog = catalog;
        this.appliedIndex = appliedIndex;
        this.commitTimeMicros = commitTimeMicros;
        this.snapshot = database.getRocksDb().getSnapshot();
        this.sequence = snapshot.getSequenceNumber();
        this.readOptions = new ReadOptions().setSnapshot(snapshot);
    }

    byte @Nullable [] readValue(Keyspace keyspace, byte[] key) {
        if (!DiskReadDetector.shouldSample()) {
            return readThroughCache(keyspace, key);
        }
        long startNanos = System.nanoTime();
        byte[] value = readThroughCache(keyspace, key);
        database.getDiskReadDetector().recordSample(System.nanoTime() - startNanos);
        return value;
    }

    private byte @Nullable [] readThroughCache(Keyspace keyspace, byte[] key) {
        byte[] storedKey = keyspace.toStoredKey(key);
        byte[] row = findCachedRow(keyspace, key, storedKey);
        if (row == null) {
            row = readStoredValue(keyspace, storedKey);
            offerRow(keyspace, storedKey, row);
        }
        return row;
    }

    private byte @Nullable [] findCachedRow(Keyspace keyspace, byte[] key, byte[] storedKey) {
        if (!keyspace.isRowCacheEnabledAt(sequence)) {
            return null;
        }
        RowKey rowKey = new RowKey(keyspace.getColumnFamilyId(), storedKey);
        byte[] row = database.getRowCache().findRow(rowKey, sequence);
        InheritedRows inherited = row == null ? keyspace.getInheritedRows() : null;
        return inherited == null ? row : inherited.findRow(key, rowKey, sequence);
    }

    RowLookup startLookup(Keyspace keyspace, byte[] key, @Nullable BlockReader reader) {
        RowLookup lookup = new RowLookup();
        byte[] storedKey = keyspace.toStoredKey(key);
        byte[] row = findCachedRow(keyspace, key, storedKey);
        if (row != null) {
            lookup.setRow(row);
            return lookup;
        }
        LookupTree tree = reader == null ? null : database.getLookupTrees().findTree(keyspace);
        SortedRun.Entry write = tree == null ? null : tree.unflushedKeys().findWrite(key, sequence);
        if (reader == null || tree == null || (write != null && write.isValueOmitted())) {
            CacheOnlyReads.readRow(this, keyspace, storedKey, lookup);
        } else if (write != null) {
            lookup.setRow(write.value());
        } else {
            FileQuery query = FileQuery.forKey(key, sequence, tree.cache(), reader);
            new RowSearch(this, keyspace, tree.files(), query, lookup).startSearch();
        }
        return lookup;
    }

    RangeLookup startScan(
            Keyspace keyspace, KeyRange range, boolean descending, int maxEntryCount, @Nullable BlockReader reader) {
        RangeLookup lookup = new RangeLookup(maxEntryCount);
        LookupTree tree = reader == null ? null : database.getLookupTrees().findTree(keyspace);
        if (!range.isBelowEnd(range.start(), 0, range.start().length)) {
            lookup.finishScan();
        } else if (reader == null || tree == null) {
            CacheOnlyReads.scanRange(this, keyspace, range, descending, lookup);
        } else {
            FileQuery query = FileQuery.forRange(range, descending, sequence, tree.cache(), reader);
            new RangeSearch(this, keyspace, tree, query, lookup).startSearch();
        }
        return lookup;
    }

    /** Caches what a lookup has read from this version. */
    void offerRow(Keyspace keyspace, byte[] storedKey, byte @Nullable [] row) {
        if (row != null && keyspace.isRowCacheEnabledAt(sequence)) {
            database.getRowCache().offerRow(new RowKey(keyspace.getColumnFamilyId(), storedKey), row, sequence);
        }
    }

    byte @Nullable [] readMetadata(String key) {
        try {
            return database.getRocksDb().get(readOptions, key.getBytes(StandardCharsets.UTF_8));
        } catch (RocksDBException e) {
            throw new StoreException("cannot read metadata record " + key, e);
        }
    }

    SortedMap<String, byte[]> listMetadata(String prefix) {
        try {
            return database.listMetadata(prefix, readOptions);
        } catch (StoreException e) {
            throw database.recordFailure(e);
        }
    }

    byte @Nullable [] readStoredValue(Keyspace keyspace, byte[] storedKey) {
        try {
            return keyspace.getRocksDb().get(keyspace.getHandle(), readOptions, storedKey);
        } catch (RocksDBException e) {
            throw keyspace.recordReadFailure(e);
        }
    }

    @Override
    void dispose() {
        readOptions.close();
        database.getRocksDb().releaseSnapshot(snapshot);
        pendingChecks.forEach(check -> check.keyspaces().forEach(Keyspace::release));
        keyspaces.release();
        database.release();
    }
}
