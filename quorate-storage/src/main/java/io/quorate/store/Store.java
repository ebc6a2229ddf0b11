package io.quorate.store;

import io.quorate.base.Futures;
import io.quorate.platform.NativeMemory;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.payload.RetentionHold;
import io.quorate.store.payload.SessionResult;
import io.quorate.store.payload.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Cache;

/**
 * The applied state of one node. All methods are thread-safe; changes go through the {@link Applier}.
 *
 * <p>The replicated log is the only write-ahead log. After a restart the store holds the state at some earlier
 * applied index, exactly, and the node applies the log from there.
 */
public final class Store implements AutoCloseable {
    /** A smaller store reserves no space, because one machine may run hundreds of idle nodes. */
    private static final long MIN_DATA_BYTES_FOR_RESERVE = 1 << 20;

    private final StoreDirectory directory;
    private final StoreOptions options;
    private final HotKeyFile hotKeys;
    private final Cache cache;
    private final KeyspaceMaintenance maintenance = new KeyspaceMaintenance();
    private final TreeRefresher treeRefresher = new TreeRefresher(this::retainVersion, maintenance);
    private final TableFileStall tableFileStall = new TableFileStall();
    private final ImportTargets importTargets = new ImportTargets();
    private final UniqueKeyFilters keyFilters = new UniqueKeyFilters(this);
    private final BulkWriteLimiter bulkWriteLimiter = new BulkWriteLimiter();
    private final Applier applier;
    private final AtomicBoolean closed = new AtomicBoolean();
    private volatile Generation generation;
    private volatile StoreVersion version;

    // Invariant: servedVersion is version, except while writes are staged; it then stays before their cut-over. Each of
    // the two fields holds a reference.
    private volatile StoreVersion servedVersion;
    private volatile @Nullable StagedWrites stagedWrites;

    /** The directory for which {@link #markAsOpenedExternally} has failed to write the marker. */
    private volatile @Nullable Path unmarkedDirectory;

    private Store(StoreDirectory directory, StoreOptions options, Cache cache) {
        this.directory = directory;
        this.options = options;
        hotKeys = new HotKeyFile(directory.getCurrentPath().resolveSibling(HotKeyFile.FILE_NAME));
        this.cache = cache;
        generation = openGeneration(directory.getCurrentPath(), options, cache);
        version = generation.tables().createVersion(generation.database().readNumber(Database.APPLIED_INDEX_KEY));
        StagedWrites staged = generation.tables().getStagedWrites();
        stagedWrites = staged;
        servedVersion = staged == null
                ? generation.tables().createVersion(version.appliedIndex)
                : generation.tables().createEmptyVersion(staged.getCutOver());
        applier = new Applier(this, version.appliedIndex);
        // A snapshot may replace an empty store, which otherwise creates them when its group version is raised.
        if (version.appliedIndex > 0) {
            maintenance.scheduleSpareCreation(generation);
        }
        // Lookups will be needed, and their first flush costs nothing before the log is replayed.
        if (generation.database().measureDataBytes() > NativeMemory.getMachineBytes()) {
            treeRefresher.startRefreshing();
        }
    }

    /** Opens the store in {@code directory}, or creates an empty one. */
    public static Store open(Path directory, StoreOptions options) {
        StoreDirectory storeDirectory = new StoreDirectory(directory);
        StoreOptions limited = options.limitBlockCache(directory.toFile().getTotalSpace());
        return new Store(storeDirectory, limited, RocksOptions.createCache(limited));
    }

    private Generation openGeneration(Path path, StoreOptions options, Cache cache) {
        ExternalOpenDetector detector = new ExternalOpenDetector(path);
        detector.checkLastOpen();
        Generation opened = Generation.open(path, options, cache);
        detector.recordOpen();
        if (!Generation.readGroupVersion(opened.database()).isAtLeast(GroupVersion.V3)) {
            // The other program may be an earlier release.
            detector.deleteMarker();
        }
        opened.database().getLookupTrees().setDemandListener(treeRefresher::startRefreshing);
        return opened;
    }

    /** Returns whether another program may have changed the tables. A snapshot resets it, but a restart does not. Blocks. */
    public boolean wasOpenedExternally() {
        Path path = getTableDirectory();
        return path.equals(unmarkedDirectory) || new ExternalOpenDetector(path).hasMarker();
    }

    /** Returns whether {@link #wasOpenedExternally} has another cause than {@link #markAsOpenedExternally}. Blocks. */
    public boolean hasDetectedExternalOpen() {
        return new ExternalOpenDetector(getTableDirectory()).hasDetectedOpen();
    }

    /** Returns the directory of the present tables. A snapshot replaces it, with every file in it. */
    public Path getTableDirectory() {
        return generation.database().getDirectory();
    }

    /** Sets {@link #wasOpenedExternally} for tables that are in doubt for another reason; only in memory if this throws. Blocks. */
    public void markAsOpenedExternally() {
        Path path = getTableDirectory();
        unmarkedDirectory = path;
        new ExternalOpenDetector(path).writeMarker();
        unmarkedDirectory = null;
    }

    /** Resets {@link #wasOpenedExternally}. Blocks. */
    public void clearExternalOpen() {
        new ExternalOpenDetector(getTableDirectory()).deleteMarker();
        unmarkedDirectory = null;
    }

    public ImportTargets getImportTargets() {
        return importTargets;
    }

    public Applier getApplier() {
        return applier;
    }

    /** Returns a view at {@link #getServedIndex}, which the caller must close. */
    public ReadView openReadView() {
        return new ReadView(retainVersion(true));
    }

    /** For builds: returns a view of the last written batch, in which a table with staged writes is incomplete. */
    public ReadView openLatestView() {
        return new ReadView(retainVersion());
    }

    /** See {@link StoreOptions#keyFilterBytes}. */
    long getKeyFilterBytes() {
        return options.keyFilterBytes();
    }

    UniqueKeyFilters getKeyFilters() {
        return keyFilters;
    }

    /** Returns the catalog at {@link #getServedIndex}. */
    public Catalog getCatalog() {
        return servedVersion.catalog;
    }

    /** Returns the catalog at the applied index. */
    public Catalog getLatestCatalog() {
        return version.catalog;
    }

    /** Returns the applied index or, while there are {@link StagedWrites}, the index before their cut-over. */
    public long getServedIndex() {
        return servedVersion.appliedIndex;
    }

    /** Read it after {@link #getAppliedIndex} to learn whether the store can serve that index. */
    public boolean hasStagedWrites() {
        return stagedWrites != null;
    }

    /** Returns whether the table's writes are staged, so that its old layout no longer changes. */
    public boolean hasStagedWrites(long tableId) {
        StagedWrites staged = stagedWrites;
        return staged != null && staged.getTableId() == tableId;
    }

    public long getAppliedIndex() {
        return version.appliedIndex;
    }

    /** Returns the commit time at the applied index in microseconds since 1970, or 0 below group version 4. */
    public long getCommitTimeMicros() {
        return version.commitTimeMicros;
    }

    /** Returns the retention holds by name, including those of the batch that is being applied. */
    public Map<String, RetentionHold> getRetentionHolds() {
        return generation.history().getHolds();
    }

    /** Returns the version of the last applied entry. After a restart it can be lower until the log is replayed. */
    public GroupVersion getGroupVersion() {
        return applier.getGroupVersion();
    }

    /** Returns whether a read has found a damaged file since the store was opened or a snapshot was installed. */
    public boolean isDamaged() {
        return generation.database().isDamaged();
    }

    /** Returns whether damage has stopped apply until a snapshot is installed. See {@link Applier#stopAfterDamage}. */
    public boolean isApplyStopped() {
        return generation.database().isUnwritable();
    }

    /** Reads every file from the disk, and marks the store as damaged if a block is. Blocks. */
    public void verifyFiles() {
        runVerification(Database::verifyChecksums);
    }

    /** If read errors are the only damage, reads every file, and ends {@link #isDamaged} if all are intact. Blocks. */
    public void clearTransientReadErrors() {
        runVerification(Database::clearTransientReadErrors);
    }

    /** Returns whether {@link #clearTransientReadErrors} has verified the files since the last snapshot or start. */
    public boolean hasClearedReadErrors() {
        return generation.database().hasClearedReadErrors();
    }

    /** Marks the store as damaged until {@link #clearTransientReadErrors} succeeds. */
    public void recordReadError() {
        version.database.recordReadError();
    }

    private void runVerification(Consumer<Database> verification) {
        try {
            var _ = callDatabase(database -> {
                verification.accept(database);
                return true;
            });
        } catch (StoreException e) {
            // callDatabase has recorded the damage.
            if (!e.isDamage()) {
                throw e;
            }
        }
    }

    /** Sets the result of {@link #isDamaged}. */
    public void setDamaged(boolean isDamaged) {
        version.database.setDamaged(isDamaged);
    }

    /** Returns the table's AUTO_INCREMENT counter, an unsigned number that starts at 1 and never decreases. */
    public long getNextAutoIncrement(long tableId) {
        return generation.tables().getCounters().getNextValue(tableId);
    }

    /** Returns the last applied result of a router session, or null if it has none or it has expired. */
    public @Nullable SessionResult findSessionResult(long sessionId) {
        return readSessionResults(current -> SessionResults.findResult(current, sessionId));
    }

    /** Returns whether a result must be recorded again to stay, because it has been evicted or soon may be. */
    public boolean isSessionResultAbsentOrAging(long sessionId) {
        return readSessionResults(current -> generation.sessions().isAbsentOrAging(current, sessionId));
    }

    private <T extends @Nullable Object> T readSessionResults(Function<StoreVersion, T> reader) {
        // Outside a snapshot, a partitioned batch could show an expiry before it has raised the expired index.
        StoreVersion current = retainVersion();
        try {
            return reader.apply(current);
        } catch (StoreException e) {
            throw current.database.recordFailure(e);
        } finally {
            current.release();
        }
    }

    /** Returns the highest log index of an expired session result, or 0 if none has expired. */
    public long getExpiredSessionIndex() {
        return callDatabase(SessionResults::readExpiredIndex);
    }

    public byte @Nullable [] readMetadata(String key) {
        return callDatabase(database -> Optional.ofNullable(database.readMetadata(key)))
                .orElse(null);
    }

    /** Returns the metadata records whose keys start with {@code prefix}, by the rest of the key. */
    public SortedMap<String, byte[]> listMetadata(String prefix) {
        return callDatabase(database -> database.listMetadata(prefix));
    }

    /** Like {@link #listMetadata}, with one record in memory at a time. */
    public void visitMetadata(String prefix, BiConsumer<String, byte[]> visitor) {
        callDatabase(database -> {
            database.visitMetadata(prefix, visitor);
            return true;
        });
    }

    public byte @Nullable [] readLocalMetadata(String key) {
        return readMetadata(Database.LOCAL_PREFIX + key);
    }

    /** Returns the keyspaces in the order of {@code names}. Creating the missing ones blocks for some fsyncs. */
    public List<Keyspace> openKeyspaces(List<? extends KeyspaceName> names) {
        return callDatabase(database -> database.getKeyspaces().openKeyspaces(names));
    }

    /** Returns whether reads through the page cache would often wait for the disk. */
    public boolean isDiskBound() {
        return version.database.getDiskReadDetector().isDiskBound();
    }

    /** Reports that a lookup or a seek of {@code key} has missed the caches, which may start a probe. */
    public void recordCacheMiss(long keyspaceId, byte[] key, boolean isSeek) {
        DiskReadDetector detector = version.database.getDiskReadDetector();
        if (detector.tryStartProbe(System.nanoTime())) {
            Thread.startVirtualThread(new PageCacheProbe(retainVersion(), detector, hotKeys, keyspaceId, key, isSeek));
        }
    }

    /** If the store was disk-bound when it last ran, assumes that it still is, and reads its hot rows in the background. */
    public CompletableFuture<?> startCacheWarmUp() {
        if (!hotKeys.exists()) {
            return Futures.COMPLETED;
        }
        version.database.getDiskReadDetector().assumeDiskBound();
        return CompletableFuture.runAsync(
                () -> {
                    prepareLookups();
                    treeRefresher.startRefreshing();
                    hotKeys.loadRows(this::openReadView);
                },
                task -> Thread.ofPlatform().name("cache-warm-up").daemon().start(task));
    }

    /** Returns once {@link Lookup}s can read table files, which they otherwise can shortly after the first. Blocks. */
    public void prepareLookups() {
        treeRefresher.prepareTrees();
    }

    public long getRowCacheBytes() {
        return callDatabase(database -> database.getRowCache().getUsedBytes());
    }

    /** Limits the row cache below its capacity, until a snapshot is installed. */
    public void setRowCacheLimit(long limitBytes) {
        callDatabase(database -> {
            database.getRowCache().setLimit(limitBytes);
            return limitBytes;
        });
    }

    /** Returns the size of the files of all tables and ready shadow tables. */
    public long estimateTableBytes() {
        StoreVersion current = retainVersion();
        try {
            return current.keyspaces.getFileBytes();
        } finally {
            current.release();
        }
    }

    /** Returns a small file beside the table files that exists until a snapshot is installed. */
    public Path getProbeFile() {
        return generation.database().getDirectory().resolve("CURRENT");
    }

    /** Makes a write that waits for disk space fail, so that the apply thread can end. */
    public void cancelSpaceWaits() {
        generation.database().getWriter().getSpaceRetry().cancelWaits();
    }

    /** Deletes the files that a failed flush or compaction has left. Blocks. */
    public void deleteObsoleteFiles() {
        var _ = callDatabase(database -> {
            database.deleteObsoleteFiles();
            return true;
        });
    }

    /** Keeps the disk space of one flush, but at most {@code maxBytes}, from other programs. Call it periodically. Blocks. */
    public void reserveFlushSpace(long maxBytes) {
        var _ = callDatabase(database -> {
            boolean isEmpty = database.measureDataBytes() < MIN_DATA_BYTES_FOR_RESERVE;
            database.getSpaceReserve().setTargetBytes(isEmpty ? 0 : Math.min(maxBytes, options.writeBufferBytes()));
            return true;
        });
    }

    /** Returns the disk space that running compactions will return. */
    public long measureCompactionBytes() {
        return callDatabase(Database::measureCompactionBytes);
    }

    public CompactionBacklog measureCompactionBacklog() {
        return callDatabase(CompactionBacklog::measureBacklog);
    }

    /** Returns whether a dropped keyspace still has its files, or lost them less than {@code duration} ago. */
    public boolean hasRecentDrop(Duration duration) {
        return maintenance.hasRecentDrop(duration);
    }

    /** Waits briefly until the keyspaces for the next {@code count} indexes exist, so that apply need not create them. */
    public void createSpareKeyspaces(int count) {
        maintenance.waitForSpareCreation(generation, count);
    }

    /** Makes every written batch durable, and returns the flushed index. Blocks the caller, but not apply. */
    public long flush() {
        return callCurrentDatabase(database -> {
            database.flush();
            return database.readFlushedIndex();
        });
    }

    /** Returns the applied index that a restart would recover. The log up to it is no longer needed. */
    public long getFlushedIndex() {
        return callDatabase(Database::readFlushedIndex);
    }

    /**
     * Flushes, and hard-links the files into {@code target}, which must not exist. Blocks the caller, but not apply.
     */
    public StoreCheckpoint createCheckpoint(Path target) {
        return callCurrentDatabase(database -> CheckpointWriter.createCheckpoint(database, target));
    }

    /**
     * Returns the applied index of a new checkpoint of this store. Marks the store as damaged if the checkpoint cannot be
     * opened whole, because an open store never reads its MANIFEST again. Blocks.
     */
    public long verifyCheckpoint(StoreCheckpoint checkpoint) {
        return callDatabase(_ -> {
            ManifestVerifier.verifyManifest(checkpoint.directory());
            return checkpoint.readAppliedIndex();
        });
    }

    /** Checks and prepares {@code source}, a durable copy of a checkpoint on the store's file system. Blocks. */
    public PreparedSnapshot prepareSnapshot(Path source) {
        return prepareSnapshot(source, options, cache, Generation::removeLocalState);
    }

    /** Like {@link #prepareSnapshot(Path)}, but keeps the keyspaces and the local metadata of the source's builds. */
    public PreparedSnapshot prepareSnapshotWithBuilds(Path source) {
        return prepareSnapshot(source, options, cache, _ -> {});
    }

    /** Like {@link #prepareSnapshot(Path)}, in a process that has no open store. */
    public static PreparedSnapshot prepareSnapshot(Path source, StoreOptions options) {
        try (Cache cache = RocksOptions.createCache(options)) {
            return prepareSnapshot(source, options, cache, Generation::removeLocalState);
        }
    }

    private static PreparedSnapshot prepareSnapshot(
            Path source, StoreOptions options, Cache cache, Consumer<Generation> cleanup) {
        long appliedIndex = new StoreCheckpoint(source).readAppliedIndex();
        Generation snapshot = Generation.open(source, options, cache);
        try {
            if (snapshot.tables().getStagedWrites() != null) {
                throw new StoreException(
                        "cannot use the checkpoint in " + source,
                        StoreException.createCorruption(
                                "a table is incomplete, because its node was left out of a cut-over"));
            }
            cleanup.accept(snapshot);
            snapshot.database().verifyChecksums();
        } finally {
            snapshot.close();
        }
        return new PreparedSnapshot(source, appliedIndex);
    }

    /**
     * A fault for tests: stops flushes and compactions for {@code duration}, or for most of it if {@code isIntermittent}.
     * It replaces the previous fault, and returns at once.
     */
    public void stallTableFiles(Duration duration, boolean isIntermittent) {
        tableFileStall.startStall(generation.database(), duration, isIntermittent);
    }

    TreeRefresher getTreeRefresher() {
        return treeRefresher;
    }

    KeyspaceMaintenance getMaintenance() {
        return maintenance;
    }

    /** Returns the {@link CaptureHook#reserveReplyDelay} of a table, or 0 if it has no hook. */
    public long reserveReplyDelay(long tableId) {
        return generation.tables().reserveReplyDelay(tableId);
    }

    /** Returns the nanoseconds for which the compaction backlog delays the reply to a commit of {@code byteCount} bytes. */
    public long reserveBulkWriteDelay(int byteCount) {
        return bulkWriteLimiter.reserveReplyDelay(byteCount, System.nanoTime());
    }

    /** Records by how much the tables may grow before space is low. A log that is kept for others counts as free. */
    public void setSpareBytes(long byteCount) {
        getMaintenance().setSpareBytes(byteCount);
    }

    BulkWriteLimiter getBulkWriteLimiter() {
        return bulkWriteLimiter;
    }

    /** Returns the {@link CaptureHook#createReplyBarrier} of a table, or null if it has no hook. */
    public @Nullable ReplyBarrier createReplyBarrier(long tableId, int changeCount) {
        return generation.tables().createReplyBarrier(tableId, changeCount);
    }

    Generation getGeneration() {
        return generation;
    }

    void publishVersion(StoreVersion next) {
        StagedWrites staged = generation.tables().getStagedWrites();
        if (staged == null) {
            StoreVersion previousServed = servedVersion;
            next.retain();
            servedVersion = next;
            previousServed.release();
        }
        stagedWrites = staged;
        StoreVersion previous = version;
        version = next;
        previous.release();
        if (next.catalog.getSchemaVersion() != previous.catalog.getSchemaVersion()) {
            maintenance.scheduleSpareCreation(generation);
        }
    }

    void scheduleDrop(List<Keyspace> keyspaces) {
        if (!keyspaces.isEmpty()) {
            maintenance.scheduleDrop(generation.database(), keyspaces);
        }
    }

    PreparedSnapshot prepareEmptySnapshot() {
        return new PreparedSnapshot(directory.createEmptyDirectory(), 0);
    }

    void replaceGeneration(PreparedSnapshot snapshot) {
        Generation previous = generation;
        directory.installGeneration(snapshot.getDirectory());
        generation = openGeneration(directory.getCurrentPath(), options, cache);
        publishVersion(generation.tables().createVersion(snapshot.getAppliedIndex()));
        previous.closeAndDelete(maintenance::executeDeletion);
        if (snapshot.getAppliedIndex() > 0) {
            var _ = startCacheWarmUp();
        }
    }

    private StoreVersion retainVersion() {
        return retainVersion(false);
    }

    private StoreVersion retainVersion(boolean isServed) {
        while (!closed.get()) {
            StoreVersion current = isServed ? servedVersion : version;
            if (current.tryRetain()) {
                return current;
            }
        }
        throw new StoreException("the store is closed");
    }

    /** Like {@link #callDatabase}, and repeats an {@code operation} that fails because a snapshot was installed. */
    private <T> T callCurrentDatabase(Function<Database, T> operation) {
        while (true) {
            Database database = version.database;
            try {
                return callDatabase(operation);
            } catch (StoreException e) {
                if (version.database.equals(database)) {
                    throw e;
                }
            }
        }
    }

    /** Keeps the database open during {@code operation}, without pinning a RocksDB snapshot. */
    private <T> T callDatabase(Function<Database, T> operation) {
        StoreVersion current = retainVersion();
        current.database.retain();
        current.release();
        try {
            return operation.apply(current.database);
        } catch (StoreException e) {
            throw current.database.recordFailure(e);
        } finally {
            current.database.release();
        }
    }

    /**
     * Closes the store once the apply thread has stopped. It does not flush, so unflushed batches are lost as in a
     * crash. Open read views stay valid, and RocksDB closes with the last of them.
     */
    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            tableFileStall.close();
            keyFilters.close();
            treeRefresher.close();
            maintenance.close();
            servedVersion.release();
            version.release();
            generation.close();
            cache.close();
        }
    }
}
