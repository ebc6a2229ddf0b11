package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.platform.CompactionPacer;
import io.quorate.store.payload.StoreException;
import io.quorate.store.sst.FlushedFiles;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/** The RocksDB configuration of one database. journal/store.md has the measurements behind the values. */
final class RocksOptions implements AutoCloseable {
    private static final long MIB = 1L << 20;
    private static final long DELETE_BYTES_PER_SECOND = 256 * MIB;
    private static final long DELETE_STEP_BYTES = 2 * MIB;
    /** Compactions free about as much as they write, and the rest of the rate is for dropped keyspaces. */
    private static final int DELETE_TO_WRITE_RATIO = 2;

    /** A start opens every table file of a smaller store, and so finds more damage. Others open at their first read. */
    private static final int MIN_FILE_COUNT_FOR_LAZY_OPEN = 256;

    private static final int MAX_OPEN_FILE_COUNT = 200_000;
    private static final double MAX_TRASH_TO_DATA_RATIO = 5;

    /** A memtable filter is allocated in full even for an idle keyspace, so their number is bounded. */
    private static final int MAX_MEMTABLE_FILTER_COUNT = 128;

    /** The disk reserve must cover a compaction of this many files. */
    private static final int MAX_COMPACTION_FILE_COUNT = 10;

    private static final CompressionType COMPRESSION = CompressionType.LZ4_COMPRESSION;

    private static final long UNREACHABLE_FILE_BYTES = 1L << 61;

    /** The delay of a log fsync grows with the size of the requests before it (journal/disk-scheduler.md). */
    private static final long WRITE_REQUEST_BYTES = 128 << 10;

    private static final long READ_REQUEST_BYTES = 256 << 10;

    /** At the lowest rate, each period allows about one request. */
    private static final long RATE_PERIOD_MICROS = 4000;

    /** Flushes have priority over compactions in it. */
    private final RateLimiter fileWriteLimiter =
            new RateLimiter(CompactionPacer.UNLIMITED_BYTES_PER_SECOND, RATE_PERIOD_MICROS);

    private final BloomFilter bloomFilter = new BloomFilter(10);
    private final WriteOptions writeOptions =
            new WriteOptions().setDisableWAL(true).setMemtableInsertHintPerBatch(true);
    private final Cache cache;
    private final WriteBufferManager writeBufferManager;
    private final SstFileManager fileManager = createFileManager();
    private final DBOptions databaseOptions;
    private final ColumnFamilyOptions keyspaceOptions;
    private final ColumnFamilyOptions filteredKeyspaceOptions;
    private long takenFileBytes;

    RocksOptions(StoreOptions options, Cache cache, int tableFileCount) {
        this.cache = cache;
        writeBufferManager = new WriteBufferManager(options.writeBufferBytes(), cache);
        databaseOptions = createDatabaseOptions(options)
                .setMaxOpenFiles(tableFileCount < MIN_FILE_COUNT_FOR_LAZY_OPEN ? -1 : MAX_OPEN_FILE_COUNT)
                .setWriteBufferManager(writeBufferManager)
                .setRateLimiter(fileWriteLimiter)
                .setSstFileManager(fileManager);
        keyspaceOptions = createKeyspaceOptions(options).setTableFormatConfig(createTableConfig());
        // About 8 bits for each row of 200 bytes.
        filteredKeyspaceOptions = new ColumnFamilyOptions(keyspaceOptions)
                .setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio(0.004);
    }

    /** Returns a cache for both blocks and memtables, so that blocks can use what the memtables leave free. */
    static Cache createCache(StoreOptions options) {
        RocksDB.loadLibrary();
        return new HyperClockCache(options.blockCacheBytes() + options.writeBufferBytes(), 0, -1, false);
    }

    /** Deletes obsolete files in steps, because freeing many blocks at once delays the fsyncs of the log. */
    private static SstFileManager createFileManager() {
        try {
            return new SstFileManager(
                    Env.getDefault(), null, DELETE_BYTES_PER_SECOND, MAX_TRASH_TO_DATA_RATIO, DELETE_STEP_BYTES);
        } catch (RocksDBException e) {
            throw new StoreException("cannot create the table file manager", e);
        }
    }

    private static DBOptions createDatabaseOptions(StoreOptions options) {
        return new DBOptions()
                .setCreateIfMissing(true)
                // Without a write-ahead log, only an atomic flush keeps the applied index consistent with the data.
                .setAtomicFlush(true)
                .setAvoidFlushDuringShutdown(true)
                // The partitions of a batch wait for each other for too long to spin.
                .setEnableWriteThreadAdaptiveYield(false)
                .setMaxWriteBatchGroupSizeBytes(64 * MIB)
                // Otherwise the reader that releases an obsolete file last also deletes it.
                .setAvoidUnnecessaryBlockingIO(true)
                // Incremental writeback bounds the dirty data that an fsync of the log can queue behind.
                .setBytesPerSync(WRITE_REQUEST_BYTES)
                .setStrictBytesPerSync(true)
                .setWritableFileMaxBufferSize(WRITE_REQUEST_BYTES)
                .setCompactionReadaheadSize(READ_REQUEST_BYTES)
                // With 8 jobs there would be two flush threads, whose flushes could commit out of order.
                .setMaxBackgroundJobs(Math.min(options.backgroundThreadCount(), 7))
                .setMaxFileOpeningThreads(options.backgroundThreadCount())
                .setAllowFAllocate(false)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(4 * MIB)
                .setKeepLogFileNum(2)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
    }

    private static ColumnFamilyOptions createKeyspaceOptions(StoreOptions options) {
        long memtableBytes = options.memtableBytes();
        return new ColumnFamilyOptions()
                .setWriteBufferSize(memtableBytes)
                .setArenaBlockSize(memtableBytes / 256)
                .setMaxWriteBufferNumber(8)
                // Migrations wait for flushes, whose files are soon rewritten. The last type covers all other levels.
                .setCompressionPerLevel(List.of(CompressionType.NO_COMPRESSION, COMPRESSION))
                .setMaxBytesForLevelBase(options.baseLevelBytes())
                .setTargetFileSizeBase(options.fileBytes())
                .setOptimizeFiltersForHits(true)
                // These limits would delay or stop the writes to all keyspaces. WriteThrottle replaces them.
                .setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE)
                .setLevel0StopWritesTrigger(Integer.MAX_VALUE)
                .setSoftPendingCompactionBytesLimit(Long.MAX_VALUE)
                .setHardPendingCompactionBytesLimit(Long.MAX_VALUE);
    }

    /** Indexes and filters take about 0.5% of the size of the files, and stay in the cache longer than data blocks. */
    private BlockBasedTableConfig createTableConfig() {
        return new BlockBasedTableConfig()
                // A later RocksDB may default to a format that the direct reader refuses.
                .setFormatVersion(FlushedFiles.MAX_FORMAT_VERSION)
                .setChecksumType(ChecksumType.kXXH3)
                .setBlockCache(cache)
                .setFilterPolicy(bloomFilter)
                // A cache miss reads 4 KiB of a file's index or filter instead of all of it (journal/memory-budget.md).
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setPinTopLevelIndexAndFilter(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinL0FilterAndIndexBlocksInCache(true)
                .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
    }

    DBOptions getDatabaseOptions() {
        return databaseOptions;
    }

    /** Returns the options of a keyspace that is opened when {@code openKeyspaceCount} others are. */
    ColumnFamilyOptions getKeyspaceOptions(int openKeyspaceCount) {
        return openKeyspaceCount < MAX_MEMTABLE_FILTER_COUNT ? filteredKeyspaceOptions : keyspaceOptions;
    }

    ColumnFamilyDescriptor createDescriptor(KeyspaceName name, int openKeyspaceCount) {
        return new ColumnFamilyDescriptor(name.toString().getBytes(UTF_8), getKeyspaceOptions(openKeyspaceCount));
    }

    long getBaseLevelBytes() {
        return keyspaceOptions.maxBytesForLevelBase();
    }

    /** Returns the target for the input of one compaction. */
    long getMaxCompactionBytes() {
        return keyspaceOptions.maxCompactionBytes();
    }

    /**
     * Returns the options of a manual compaction into a level below 0. The caller closes them. The files of a tier are
     * smaller, because each step of a merge rewrites those at the ends of its key range again.
     */
    CompactionOptions createCompactionOptions(boolean isLastLevel, int threadCount) {
        return new CompactionOptions()
                .setCompression(COMPRESSION)
                .setMaxSubcompactions(Math.min(threadCount, databaseOptions.maxBackgroundJobs()))
                .setOutputFileSizeLimit(keyspaceOptions.targetFileSizeBase() / (isLastLevel ? 1 : 2));
    }

    boolean opensFilesLazily() {
        return databaseOptions.maxOpenFiles() > 0;
    }

    /** A compaction holds its input and its output, and must fit in the reserve of a small file system. */
    void limitCompactionBytes(long fileSystemBytes) {
        long fileBytes = keyspaceOptions.targetFileSizeBase();
        long maxBytes = Math.clamp(fileSystemBytes / 48, 3 * fileBytes, MAX_COMPACTION_FILE_COUNT * fileBytes);
        keyspaceOptions.setMaxCompactionBytes(maxBytes);
        filteredKeyspaceOptions.setMaxCompactionBytes(maxBytes);
    }

    /**
     * Refuses a compaction if its input, that of the running ones and {@link #getTrackedFileBytes} exceed {@code maxBytes}.
     * It is set as a distance from RocksDB's maximum, at which flushes would fail too.
     */
    void setTotalFileLimit(long maxBytes) {
        fileManager.setCompactionBufferSize(UNREACHABLE_FILE_BYTES - Math.clamp(maxBytes, 0, UNREACHABLE_FILE_BYTES));
        fileManager.setMaxAllowedSpaceUsage(UNREACHABLE_FILE_BYTES);
    }

    void removeTotalFileLimit() {
        setTotalFileLimit(UNREACHABLE_FILE_BYTES);
    }

    /** Returns the size of all finished table files, including outputs of running compactions and files being deleted. */
    long getTrackedFileBytes() {
        return fileManager.getTotalSize();
    }

    /** Limits the writes of flushes and compactions and, because a file system may discard freed blocks, the deletions. */
    void setFileWriteRate(long bytesPerSecond) {
        fileWriteLimiter.setBytesPerSecond(bytesPerSecond);
        fileManager.setDeleteRateBytesPerSecond(
                Math.min(DELETE_BYTES_PER_SECOND, DELETE_TO_WRITE_RATIO * bytesPerSecond));
    }

    /** Returns the bytes that flushes and compactions have written since the previous call. */
    long takeFileBytes() {
        long previousBytes = takenFileBytes;
        takenFileBytes = fileWriteLimiter.getTotalBytesThrough();
        return takenFileBytes - previousBytes;
    }

    WriteOptions getWriteOptions() {
        return writeOptions;
    }

    @Override
    public void close() {
        filteredKeyspaceOptions.close();
        keyspaceOptions.close();
        databaseOptions.close();
        writeBufferManager.close();
        fileManager.close();
        fileWriteLimiter.close();
        writeOptions.close();
        bloomFilter.close();
    }
}
