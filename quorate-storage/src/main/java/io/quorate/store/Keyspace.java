package io.quorate.store;

import static java.util.Objects.requireNonNull;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_FILES;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_MEMTABLES;

import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;

/**
 * One column family, or the keys with one prefix in the shared column family (journal/many-tables.md). The store holds a reference until the keyspace is dropped, a snapshot is installed or the store
 * closes. A thread that can outlive those events holds its own reference, which keeps the handle and its database
 * open. Thread-safe.
 */
public final class Keyspace extends ReferenceCounted {
    private static final long NOT_CACHED = Long.MAX_VALUE;

    private final Database database;
    private final KeyspaceName name;
    private final ColumnFamilyHandle handle;
    private final int columnFamilyId;
    /** The keyspace that owns the column family, which may be this one. */
    private final Keyspace columnFamily;

    private final byte[] prefix;
    private final WriteThrottle throttle;
    private final IngestionTracker ingestions;
    private volatile @Nullable Executor fileDeleter;
    private volatile WriteTracker writeTracker = WriteTracker.NONE;
    private volatile @Nullable UniqueKeyFilter keyFilter;
    private final RowChangeCounter rowChanges;

    /** The row cache has seen every write after this sequence number. */
    private volatile long cachedSinceSequence = NOT_CACHED;

    private volatile @Nullable InheritedRows inheritedRows;
    private volatile OptionalLong tieredExcessBytes = OptionalLong.empty();
    private final LongAdder scanCount = new LongAdder();

    Keyspace(Database database, KeyspaceName name, ColumnFamilyHandle handle) {
        database.retain();
        this.database = database;
        this.name = name;
        this.handle = handle;
        this.columnFamilyId = handle.getID();
        columnFamily = this;
        prefix = new byte[0];
        rowChanges = new RowChangeCounter();
        throttle = new WriteThrottle(this::countLevel0Files);
        ingestions = new IngestionTracker(database.getRocksDb());
    }

    /** Creates a keyspace inside {@code columnFamily}, whose keys are stored after its id. */
    Keyspace(Keyspace columnFamily, KeyspaceName.Index name, RowChangeCounter rowChanges) {
        columnFamily.retain();
        this.columnFamily = columnFamily;
        this.rowChanges = rowChanges;
        this.name = name;
        database = columnFamily.database;
        handle = columnFamily.handle;
        columnFamilyId = columnFamily.columnFamilyId;
        prefix = Database.encodeNumber(name.keyspaceId());
        throttle = columnFamily.throttle;
        ingestions = columnFamily.ingestions;
    }

    /** Returns whether the table files also hold other keyspaces, and so cannot be read or ingested directly. */
    public boolean isShared() {
        return prefix.length > 0;
    }

    Keyspace getColumnFamily() {
        return columnFamily;
    }

    byte[] getPrefix() {
        return prefix;
    }

    byte[] toStoredKey(byte[] key) {
        return isShared() ? toStoredKey(key, 0, key.length) : key;
    }

    byte[] toStoredKey(byte[] key, int keyOffset, int keyLength) {
        byte[] storedKey = Arrays.copyOf(prefix, prefix.length + keyLength);
        System.arraycopy(key, keyOffset, storedKey, prefix.length, keyLength);
        return storedKey;
    }

    /** Returns the stored form of an exclusive upper bound. Null is unbounded. */
    byte @Nullable [] toStoredEnd(byte @Nullable [] end) {
        if (end != null) {
            return toStoredKey(end);
        }
        return isShared() ? Database.encodeNumber(Database.decodeNumber(prefix) + 1) : null;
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
        return isShared() || database.getOptions().opensFilesLazily()
                ? KeyCountEstimator.estimateKeyCount(this)
                : readProperty("rocksdb.estimate-num-keys");
    }

    /** Returns the size of the files and memtables. */
    public long estimateBytes() {
        return isShared()
                ? estimateStoredBytes(prefix, requireNonNull(toStoredEnd(null)))
                : getFileBytes() + readProperty("rocksdb.cur-size-all-mem-tables");
    }

    /** Returns the approximate size of the entries from {@code start} to {@code end}, superseded ones included. */
    public long estimateBytes(byte[] start, byte[] end) {
        return estimateStoredBytes(toStoredKey(start), toStoredKey(end));
    }

    private long estimateStoredBytes(byte[] start, byte[] end) {
        try (Slice startSlice = new Slice(start);
                Slice endSlice = new Slice(end)) {
            return getRocksDb()
                    .getApproximateSizes(
                            handle, List.of(new Range(startSlice, endSlice)), INCLUDE_FILES, INCLUDE_MEMTABLES)[0];
        }
    }

    /** Returns whether any entry, a deletion included, is stored in the column family. */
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
        return database.recordFailure(new StoreException("cannot read from " + this, cause));
    }

    /** Like {@link #recordReadFailure}, for the failure of a cursor, which need not be RocksDB's. */
    public RuntimeException recordCursorFailure(IOException failure) {
        return failure.getCause() instanceof RocksDBException cause
                ? recordReadFailure(cause)
                : new UncheckedIOException(failure);
    }

    /** Marks the store as damaged and throws, if RocksDB cannot read all of the table file {@code path}. Blocks. */
    public void verifyFile(Path path) {
        try {
            TableFileVerifier.verifyFile(getRocksDb(), path);
        } catch (RocksDBException e) {
            throw recordReadFailure(e);
        }
    }

    /** Returns the size of the column family's files. */
    long getFileBytes() {
        return readProperty("rocksdb.live-sst-files-size");
    }

    /** Returns the size of each level. Unlike the column family's metadata, the statistics create no Java object for each file. */
    long[] measureLevelBytes() {
        try {
            Map<String, String> statistics = getRocksDb().getMapProperty(handle, "rocksdb.cfstats");
            return IntStream.range(0, getRocksDb().numberLevels(handle))
                    .mapToLong(level -> (long)
                            Double.parseDouble(statistics.getOrDefault("compaction.L" + level + ".SizeBytes", "0")))
                    .toArray();
        } catch (RocksDBException e) {
            throw new StoreException("cannot read the statistics of " + this, e);
        }
    }

    /** Call it between batches, or with {@link WriteTracker#NONE} at any time. */
    public void setWriteTracker(WriteTracker tracker) {
        writeTracker = tracker;
    }

    /** Only the keyspace of a primary key counts changes. */
    public RowChangeCounter getRowChanges() {
        return rowChanges;
    }

    public IngestionTracker getIngestions() {
        return ingestions;
    }

    WriteTracker getWriteTracker() {
        return writeTracker;
    }

    @Nullable
    UniqueKeyFilter getKeyFilter() {
        return keyFilter;
    }

    /** From then on the keyspace may change only through a {@link Batch}, not by ingestion. */
    void setKeyFilter(UniqueKeyFilter filter) {
        keyFilter = filter;
    }

    void discardKeyFilter() {
        UniqueKeyFilter filter = keyFilter;
        if (filter != null) {
            keyFilter = null;
            filter.releaseMemory();
        }
    }

    WriteThrottle getThrottle() {
        return throttle;
    }

    int countLevel0Files() {
        return Integer.parseInt(readTextProperty("rocksdb.num-files-at-level0"));
    }

    /** Returns the space that a {@link TieredMerger} has yet to free, or nothing while RocksDB compacts the keyspace. */
    OptionalLong getTieredExcessBytes() {
        return tieredExcessBytes;
    }

    void setTieredExcessBytes(OptionalLong excessBytes) {
        tieredExcessBytes = excessBytes;
    }

    /** Counts a read of a key range, which seeks in every sorted run. */
    void recordScan() {
        scanCount.increment();
    }

    long getScanCount() {
        return scanCount.sum();
    }

    String readTextProperty(String property) {
        try {
            return getRocksDb().getProperty(handle, property);
        } catch (RocksDBException e) {
            throw new StoreException("cannot read " + property + " of " + this, e);
        }
    }

    LookupTrees getLookupTrees() {
        return database.getLookupTrees();
    }

    int getColumnFamilyId() {
        return columnFamilyId;
    }

    /** Call it between batches. From then on the keyspace may change only through a {@link Batch}, not by ingestion. */
    void enableRowCache() {
        cachedSinceSequence = Math.min(cachedSinceSequence, getRocksDb().getLatestSequenceNumber());
    }

    /**
     * Like {@link #enableRowCache}, within the batch in which this keyspace replaces {@code source}, of which it is the
     * conversion. Reads then use the cached rows of {@code source} too.
     */
    void inheritCachedRows(Keyspace source, LayoutConversion conversion) {
        // The cache has not seen the batch's earlier writes, so only the snapshots that contain them may use it.
        long previousSequence = getRocksDb().getLatestSequenceNumber();
        inheritedRows = new InheritedRows(database.getRowCache(), source, conversion, previousSequence);
        cachedSinceSequence = Math.min(cachedSinceSequence, previousSequence + 1);
    }

    @Nullable
    InheritedRows getInheritedRows() {
        return inheritedRows;
    }

    boolean isRowCacheEnabled() {
        return cachedSinceSequence != NOT_CACHED;
    }

    boolean isRowCacheEnabledAt(long snapshotSequence) {
        return cachedSinceSequence <= snapshotSequence;
    }

    /** Deletes the keyspace durably, without a flush. Blocks; no unwritten batch may refer to the keyspace. */
    public void drop() {
        database.getKeyspaces().dropKeyspaces(List.of(this), Runnable::run);
    }

    /** Has no effect on a dropped keyspace. */
    void setOptions(MutableColumnFamilyOptions options) throws RocksDBException {
        database.getKeyspaces().setOptions(this, options);
    }

    long readProperty(String property) {
        try {
            return getRocksDb().getLongProperty(handle, property);
        } catch (RocksDBException e) {
            throw new StoreException("cannot read " + property + " of " + this, e);
        }
    }

    @Override
    void dispose() {
        discardKeyFilter();
        Executor deleter = fileDeleter;
        if (!isShared()) {
            handle.close();
            database.release();
        } else if (deleter == null) {
            columnFamily.release();
        } else {
            deleter.execute(() -> {
                try {
                    SharedFileDeleter.deleteFiles(this);
                } finally {
                    columnFamily.release();
                }
            });
        }
    }

    /** Makes {@code executor} free the space of this dropped keyspace after its last reader, if it is shared. */
    void deleteFilesAfterUse(Executor executor) {
        fileDeleter = executor;
    }

    @Override
    public String toString() {
        return "keyspace " + name;
    }
}
