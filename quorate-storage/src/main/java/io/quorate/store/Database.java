package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.platform.Directories;
import io.quorate.platform.DiskReadMonitor;
import io.quorate.platform.SpaceReserve;
import io.quorate.store.cache.RowCache;
import io.quorate.store.payload.StoreException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * One open RocksDB directory. Its default column family holds the metadata records. Thread-safe for callers that hold
 * a reference.
 */
final class Database extends ReferenceCounted {
    /** Starts the key of every metadata record that is not replicated. */
    static final String LOCAL_PREFIX = "local/";

    static final String APPLIED_INDEX_KEY = "applied-index";

    private final Path directory;
    private final RocksOptions options;
    private final RocksDB rocksDb;
    private final BatchWriter writer;
    private final Flusher flusher = new Flusher(this);
    private final SpaceReserve spaceReserve;
    private final RowCache rowCache;
    private final LookupTrees lookupTrees;
    private final DiskReadDetector diskReadDetector = new DiskReadDetector(new DiskReadMonitor()::pollDiskReads);
    private final KeyspaceRegistry keyspaces = new KeyspaceRegistry(this);
    /** The read errors since the files were last verified. They count as damage, but may be transient. */
    private final AtomicLong readErrorCount = new AtomicLong();

    private volatile boolean damaged;
    private volatile boolean hasClearedReadErrors;
    private volatile boolean unwritable;
    private volatile @Nullable Executor deletionExecutor;

    private Database(Path directory, RocksOptions options, RocksDB rocksDb, StoreOptions storeOptions) {
        this.directory = directory;
        this.options = options;
        this.rocksDb = rocksDb;
        writer = new BatchWriter(rocksDb, options.getWriteOptions());
        rowCache = new RowCache(storeOptions.rowCacheBytes());
        lookupTrees = new LookupTrees(this, storeOptions);
        spaceReserve = new SpaceReserve(directory.resolve("..").normalize());
    }

    static Database open(Path directory, StoreOptions storeOptions, Cache cache, boolean isReadOnly) {
        int tableFileCount = requireNonNull(directory.toFile().list((_, name) -> name.endsWith(".sst"))).length;
        RocksOptions options = new RocksOptions(storeOptions, cache, tableFileCount);
        try {
            List<KeyspaceName> names = listKeyspaceNames(directory, tableFileCount);
            options.limitCompactionBytes(directory.toFile().getTotalSpace());
            List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
            descriptors.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.getKeyspaceOptions(0)));
            for (KeyspaceName name : names) {
                descriptors.add(options.createDescriptor(name, descriptors.size()));
            }
            List<ColumnFamilyHandle> handles = new ArrayList<>();
            RocksDB rocksDb = isReadOnly
                    ? RocksDB.openReadOnly(options.getDatabaseOptions(), directory.toString(), descriptors, handles)
                    : RocksDB.open(options.getDatabaseOptions(), directory.toString(), descriptors, handles);
            Database database = new Database(directory, options, rocksDb, storeOptions);
            database.keyspaces.registerColumnFamilies(names, handles.subList(1, handles.size()));
            return database;
        } catch (RocksDBException e) {
            options.close();
            throw new StoreException("cannot open the store in " + directory, e);
        }
    }

    private static List<KeyspaceName> listKeyspaceNames(Path directory, int tableFileCount) throws RocksDBException {
        if (!Files.exists(directory.resolve("CURRENT"))) {
            if (tableFileCount > 0) {
                throw StoreException.createCorruption("there are table files, but no file CURRENT");
            }
            return List.of();
        }
        try (Options options = new Options()) {
            return RocksDB.listColumnFamilies(options, directory.toString()).stream()
                    .filter(name -> !Arrays.equals(name, RocksDB.DEFAULT_COLUMN_FAMILY))
                    .map(name -> KeyspaceName.parse(new String(name, UTF_8)))
                    .toList();
        }
    }

    Path getDirectory() {
        return directory;
    }

    BatchWriter getWriter() {
        return writer;
    }

    RocksDB getRocksDb() {
        return rocksDb;
    }

    void markDamaged() {
        damaged = true;
    }

    void setDamaged(boolean isDamaged) {
        damaged = isDamaged;
        readErrorCount.set(0);
    }

    boolean isDamaged() {
        return damaged || unwritable || readErrorCount.get() > 0;
    }

    void recordReadError() {
        readErrorCount.incrementAndGet();
    }

    /** If read errors are the only damage, verifies every file, and clears them unless another occurs meanwhile. */
    void clearTransientReadErrors() {
        long errorCount = readErrorCount.get();
        if (errorCount > 0 && !damaged && !unwritable) {
            verifyChecksums();
            hasClearedReadErrors = true;
            readErrorCount.compareAndSet(errorCount, 0);
        }
    }

    boolean hasClearedReadErrors() {
        return hasClearedReadErrors;
    }

    /** Records that damage has interrupted a batch. Only a snapshot can continue the applied state. */
    void markUnwritable() {
        unwritable = true;
    }

    boolean isUnwritable() {
        return unwritable;
    }

    /** Returns {@code failure}, after marking the database as damaged if its files are the cause. */
    StoreException recordFailure(StoreException failure) {
        if (failure.isDamage() && failure.isReadError()) {
            recordReadError();
        } else if (failure.isDamage()) {
            markDamaged();
        }
        return failure;
    }

    DiskReadDetector getDiskReadDetector() {
        return diskReadDetector;
    }

    RowCache getRowCache() {
        return rowCache;
    }

    LookupTrees getLookupTrees() {
        return lookupTrees;
    }

    RocksOptions getOptions() {
        return options;
    }

    KeyspaceRegistry getKeyspaces() {
        return keyspaces;
    }

    void write(Batch batch) {
        // Every existing snapshot precedes nextSequence, and every later one contains the whole batch.
        long nextSequence = rocksDb.getLatestSequenceNumber() + 1;
        writer.writeRecords(batch.getRecords(), () -> cacheRowWrites(batch, nextSequence));
    }

    void cacheRowWrites(Batch batch, long sequence) {
        for (Batch.RowWrite write : batch.drainRowWrites()) {
            rowCache.recordWrite(write.key(), write.row(), sequence);
        }
    }

    /** Makes every batch that was written before this call durable. */
    void flush() {
        flushThrough(rocksDb.getLatestSequenceNumber());
    }

    void flushThrough(long sequence) {
        flusher.flushThrough(sequence);
    }

    /** Returns the reserve in the parent directory, which every generation of a store uses in turn. */
    SpaceReserve getSpaceReserve() {
        return spaceReserve;
    }

    /** Returns the size of the table files and the memtables. */
    long measureDataBytes() {
        try {
            return options.getTrackedFileBytes() + rocksDb.getAggregatedLongProperty("rocksdb.cur-size-all-mem-tables");
        } catch (RocksDBException e) {
            throw new StoreException("cannot measure the memtables of " + this, e);
        }
    }

    /** Returns the size of the table files that no version uses while a compaction runs, and otherwise 0. */
    long measureCompactionBytes() {
        try {
            if (rocksDb.getLongProperty("rocksdb.num-running-compactions") == 0) {
                return 0;
            }
            long trackedBytes = options.getTrackedFileBytes();
            return Math.max(0, trackedBytes - rocksDb.getAggregatedLongProperty("rocksdb.total-sst-files-size"));
        } catch (RocksDBException e) {
            throw new StoreException("cannot measure the table files of " + this, e);
        }
    }

    /** Returns the number of failed flushes, and of failed or refused compactions. */
    long countBackgroundErrors() throws RocksDBException {
        return rocksDb.getLongProperty("rocksdb.background-errors");
    }

    /** Deletes the files that a failed flush or compaction has left. RocksDB otherwise looks for them every six hours. */
    void deleteObsoleteFiles() {
        try {
            rocksDb.disableFileDeletions();
            rocksDb.enableFileDeletions();
        } catch (RocksDBException e) {
            throw new StoreException("cannot delete the obsolete files of " + this, e);
        }
    }

    /** Reads every file and throws if a block is damaged. */
    void verifyChecksums() {
        try {
            TableFileVerifier.verifyLiveFiles(rocksDb);
        } catch (RocksDBException e) {
            throw new StoreException("cannot verify " + this, e);
        }
    }

    byte @Nullable [] readMetadata(String key) {
        try {
            return rocksDb.get(key.getBytes(UTF_8));
        } catch (RocksDBException e) {
            throw new StoreException("cannot read metadata record " + key, e);
        }
    }

    /** Returns the value that {@link Batch#putMetadata(String, long)} wrote, or 0 if there is none. */
    long readNumber(String key) {
        return decodeNumber(readMetadata(key));
    }

    static byte[] encodeNumber(long value) {
        ByteWriter writer = new ByteWriter(Long.BYTES);
        writer.writeLong(value);
        return writer.toByteArray();
    }

    static long decodeNumber(byte @Nullable [] value) {
        return value == null ? 0 : new ByteReader(value).readLong();
    }

    /** Returns the applied index that a restart would recover. */
    long readFlushedIndex() {
        return readFlushedNumber(APPLIED_INDEX_KEY);
    }

    /** Like {@link #readNumber}, but ignores the memtables. */
    long readFlushedNumber(String key) {
        try (ReadOptions readOptions = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER)) {
            return decodeNumber(rocksDb.get(readOptions, key.getBytes(UTF_8)));
        } catch (RocksDBException e) {
            throw new StoreException("cannot read the flushed metadata record " + key + " of " + this, e);
        }
    }

    /** Returns the metadata records whose keys start with {@code prefix}, by the rest of the key. */
    SortedMap<String, byte[]> listMetadata(String prefix) {
        try (ReadOptions readOptions = new ReadOptions()) {
            return listMetadata(prefix, readOptions);
        }
    }

    SortedMap<String, byte[]> listMetadata(String prefix, ReadOptions readOptions) {
        SortedMap<String, byte[]> records = new TreeMap<>();
        visitMetadata(prefix, readOptions, (key, value) -> records.put(key, value));
        return records;
    }

    /** Like {@link #listMetadata(String)}, with one record in memory at a time. */
    void visitMetadata(String prefix, BiConsumer<String, byte[]> visitor) {
        try (ReadOptions readOptions = new ReadOptions()) {
            visitMetadata(prefix, readOptions, visitor);
        }
    }

    private void visitMetadata(String prefix, ReadOptions readOptions, BiConsumer<String, byte[]> visitor) {
        try (RocksIterator iterator = rocksDb.newIterator(readOptions)) {
            for (iterator.seek(prefix.getBytes(UTF_8)); iterator.isValid(); iterator.next()) {
                String key = new String(iterator.key(), UTF_8);
                if (!key.startsWith(prefix)) {
                    break;
                }
                visitor.accept(key.substring(prefix.length()), iterator.value());
            }
            iterator.status();
        } catch (RocksDBException e) {
            throw new StoreException("cannot list metadata records with prefix " + prefix, e);
        }
    }

    /** Releases the creator's references. RocksDB closes once every other reference is released too. */
    void close() {
        if (keyspaces.tryClose()) {
            release();
        }
    }

    /** Like {@link #close}, and then deletes the directory on {@code executor}. */
    void closeAndDelete(Executor executor) {
        deletionExecutor = executor;
        close();
    }

    @Override
    void dispose() {
        Executor executor = deletionExecutor;
        if (executor != null) {
            // The last reference can belong to a reader on an event loop.
            executor.execute(() -> {
                closeRocksDb();
                Directories.deleteRecursively(directory);
            });
        } else {
            closeRocksDb();
        }
    }

    private void closeRocksDb() {
        lookupTrees.close();
        rocksDb.close();
        rowCache.close();
        options.close();
    }

    @Override
    public String toString() {
        return "the store in " + directory;
    }
}
