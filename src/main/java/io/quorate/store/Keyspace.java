package io.quorate.store;

import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * One column family. The store holds a reference until the keyspace is dropped, a snapshot is installed or the store
 * closes. A thread that can outlive those events holds its own reference, which keeps the handle and its database
 * open. Thread-safe.
 */
public final class Keyspace extends ReferenceCounted {
    private static final long NOT_CACHED = Long.MAX_VALUE;

    private final Database database;
    private final KeyspaceName name;
    private final ColumnFamilyHandle handle;
    private final int columnFamilyId;
    private volatile WriteTracker writeTracker = WriteTracker.NONE;
    private final RowChangeCounter rowChanges = new RowChangeCounter();

    /** The row cache has seen every write after this sequence number. */
    private volatile long cachedSinceSequence = NOT_CACHED;

    Keyspace(Database database, KeyspaceName name, ColumnFamilyHandle handle) {
        database.retain();
        this.database = database;
        this.name = name;
        this.handle = handle;
        this.columnFamilyId = handle.getID();
    }

    public KeyspaceName getName() {
        return name;
    }

    public RocksDB getRocksDb() {
        return database.getRocksDb();
    }

    public ColumnFamilyHandle getHandle() {
        return handle;
    }

    public long estimateKeyCount() {
        return readProperty("rocksdb.estimate-num-keys");
    }

    /** Returns the size of the files and memtables. */
    public long estimateBytes() {
        return getFileBytes() + readProperty("rocksdb.cur-size-all-mem-tables");
    }

    /** Returns whether any entry, a deletion included, is stored. */
    public boolean hasData() {
        // In the order in which entries move, so that a concurrent flush cannot hide them.
        return readProperty("rocksdb.num-entries-active-mem-table") > 0
                || readProperty("rocksdb.num-entries-imm-mem-tables") > 0
                || getFileBytes() > 0;
    }

    public boolean hasUnflushedDeletions() {
        return readProperty("rocksdb.num-deletes-active-mem-table") > 0
                || readProperty("rocksdb.num-deletes-imm-mem-tables") > 0;
    }

    /** Returns a number that changes whenever the set of memtables or table files does. */
    public long getTreeVersion() {
        return readProperty("rocksdb.current-super-version-number");
    }

    /** Returns the exception for a failed read, and marks the store as damaged if its files are the cause. */
    public StoreException recordReadFailure(RocksDBException cause) {
        StoreException failure = new StoreException("cannot read from " + this, cause);
        if (failure.isDamage()) {
            database.markDamaged();
        }
        return failure;
    }

    long getFileBytes() {
        return readProperty("rocksdb.live-sst-files-size");
    }

    /** Call it between batches, or with {@link WriteTracker#NONE} at any time. */
    public void setWriteTracker(WriteTracker tracker) {
        writeTracker = tracker;
    }

    /** Only the keyspace of a primary key counts changes. */
    public RowChangeCounter getRowChanges() {
        return rowChanges;
    }

    WriteTracker getWriteTracker() {
        return writeTracker;
    }

    int getColumnFamilyId() {
        return columnFamilyId;
    }

    /** Call it between batches. From then on the keyspace may change only through a {@link Batch}, not by ingestion. */
    void enableRowCache() {
        cachedSinceSequence = Math.min(cachedSinceSequence, getRocksDb().getLatestSequenceNumber());
    }

    boolean isRowCacheEnabled() {
        return cachedSinceSequence != NOT_CACHED;
    }

    boolean isRowCacheEnabledAt(long snapshotSequence) {
        return cachedSinceSequence <= snapshotSequence;
    }

    /** Deletes the keyspace durably, without a flush. Blocks; no unwritten batch may refer to the keyspace. */
    public void drop() {
        database.dropKeyspaces(List.of(this));
    }

    private long readProperty(String property) {
        try {
            return getRocksDb().getLongProperty(handle, property);
        } catch (RocksDBException e) {
            throw new StoreException("cannot read " + property + " of " + this, e);
        }
    }

    @Override
    void dispose() {
        handle.close();
        database.release();
    }

    @Override
    public String toString() {
        return "keyspace " + name;
    }
}
