package io.quorate.store;

import com.sun.management.UnixOperatingSystemMXBean;
import io.quorate.store.cache.BlockCache;
import io.quorate.store.sst.FileTree;
import io.quorate.store.sst.FlushedFiles;
import io.quorate.store.sst.IndexPreloader;
import io.quorate.store.unflushed.KeyLog;
import io.quorate.store.unflushed.UnflushedWrites;
import java.lang.management.ManagementFactory;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link LookupTree}s of one database, which exist only while lookups use them, because apply must then record every
 * key. Thread-safe. Lookups never take the monitor, which is held during file operations.
 */
final class LookupTrees {
    private static final Logger LOG = LoggerFactory.getLogger(LookupTrees.class);

    /** The rest is for RocksDB, which opens the same files, and for connections. */
    private static final int DESCRIPTOR_LIMIT_DIVISOR = 4;

    /** {@code writes} has every write after {@code startSequence}. */
    private record Tracking(
            UnflushedWrites writes, long startSequence, BlockCache cache, Map<Keyspace, LookupTree> trees) {}

    private static final int PRELOAD_CACHE_DIVISOR = 3;

    private final Database database;
    private final StoreOptions options;
    private final FlushedSequence flushedSequence = new FlushedSequence();
    private final AtomicBoolean isFlushReserved = new AtomicBoolean();
    private final Set<Keyspace> upcomingKeyspaces = ConcurrentHashMap.newKeySet();
    private volatile Runnable demandListener = () -> {};
    private volatile @Nullable Tracking tracking;
    private volatile boolean wasUsed;
    private @Nullable BlockCache cache;
    private long droppedSequence;
    private boolean hasLoggedOpenFailure;

    LookupTrees(Database database, StoreOptions options) {
        this.database = database;
        this.options = options;
    }

    /** {@code listener} is called by lookups until trees are refreshed, and must not block. */
    void setDemandListener(Runnable listener) {
        demandListener = listener;
    }

    /** Returns null if the keyspace has no usable tree. The result is valid only for views that were opened before. */
    @Nullable
    LookupTree findTree(Keyspace keyspace) {
        if (!wasUsed) {
            wasUsed = true;
            demandListener.run();
        }
        Tracking current = tracking;
        if (current == null) {
            demandListener.run();
            return null;
        }
        LookupTree tree = current.trees.get(keyspace);
        return tree != null && tree.isUsable(keyspace) && !current.writes.hasOverflowed() ? tree : null;
    }

    /** Includes {@code keyspace} in each refresh, although no view has it yet. */
    void addUpcomingKeyspace(Keyspace keyspace) {
        upcomingKeyspaces.add(keyspace);
    }

    /** Returns once no refresh uses {@code keyspace}, unless a view has it. Blocks. */
    synchronized void removeUpcomingKeyspace(Keyspace keyspace) {
        upcomingKeyspaces.remove(keyspace);
    }

    /** Keeps the indexes and filters of {@code keyspaces} in up to a third of the cache. The caller keeps them open. Blocks. */
    void preloadIndexes(List<Keyspace> keyspaces) {
        Tracking current = tracking;
        if (current != null) {
            IndexPreloader preloader =
                    new IndexPreloader(current.cache, options.lookupCacheBytes() / PRELOAD_CACHE_DIVISOR);
            keyspaces.stream()
                    .flatMap(keyspace -> Stream.ofNullable(current.trees.get(keyspace)))
                    .forEach(tree -> preloader.preloadTree(tree.files()));
        }
    }

    /** Returns whether trees are in use, and {@code keyspace} has no usable one yet. */
    boolean isPreparing(Keyspace keyspace) {
        Tracking current = tracking;
        if (current == null) {
            return false;
        }
        LookupTree tree = current.trees.get(keyspace);
        return tree == null || !tree.isUsable(keyspace);
    }

    /** Returns whether a lookup has started since the last call. */
    boolean pollUse() {
        boolean result = wasUsed;
        wasUsed = false;
        return result;
    }

    /**
     * Starts tracking if necessary, and lists the files of the {@code readable} and the upcoming keyspaces again where they have changed. Returns whether
     * {@link #flushWrites} is needed. {@code sequence} is that of a version at {@code appliedIndex}. Blocks.
     */
    synchronized boolean refreshTrees(Collection<Keyspace> readable, long appliedIndex, long sequence) {
        Set<Keyspace> keyspaces = new HashSet<>(readable);
        keyspaces.addAll(upcomingKeyspaces);
        Tracking current = tracking;
        if (current == null || current.writes.hasOverflowed()) {
            current = restartTracking();
        }
        flushedSequence.addSample(appliedIndex, sequence);
        long flushed = flushedSequence.advanceTo(database.readFlushedIndex());
        if (flushed > droppedSequence) {
            droppedSequence = flushed;
            current.writes.dropFlushedWrites(flushed);
        }
        for (Keyspace keyspace : current.trees.keySet()) {
            if (!keyspaces.contains(keyspace)) {
                removeTree(current, keyspace);
            }
        }
        pauseLogsOfBuilds(current, keyspaces);
        for (Keyspace keyspace : keyspaces) {
            refreshTree(current, keyspace, flushed);
        }
        return current.writes.isNearlyFull() || current.trees.values().stream().anyMatch(LookupTree::needsFlush);
    }

    /** A build's keyspace needs a flush after its last ingestion anyway. Those outside {@code listed} must have no trees. */
    private void pauseLogsOfBuilds(Tracking current, Set<Keyspace> listed) {
        for (Keyspace keyspace : database.getKeyspaces().listColumnFamilies()) {
            if (keyspace.getIngestions().getStableCount() != 0 && !listed.contains(keyspace)) {
                KeyLog log = current.writes.findLog(keyspace.getColumnFamilyId());
                if (log != null) {
                    log.setPaused(true);
                }
            }
        }
    }

    private Tracking restartTracking() {
        stopTracking();
        if (cache == null) {
            cache = new BlockCache(options.lookupCacheBytes());
        }
        UnflushedWrites writes = new UnflushedWrites(options.getUnflushedKeyBytes(), this::isIndex);
        Tracking started =
                new Tracking(writes, database.getWriter().startTracking(writes), cache, new ConcurrentHashMap<>());
        tracking = started;
        return started;
    }

    /** The shared column family has range deletions, and no statement reads the local ones. */
    private boolean isIndex(int columnFamilyId) {
        return database.getKeyspaces().listColumnFamilies().stream()
                .anyMatch(keyspace -> keyspace.getColumnFamilyId() == columnFamilyId
                        && keyspace.getName() instanceof KeyspaceName.Index);
    }

    private void refreshTree(Tracking current, Keyspace keyspace, long flushed) {
        KeyLog log = current.writes.findLog(keyspace.getColumnFamilyId());
        long ingestionCount = keyspace.getIngestions().getStableCount();
        if (log == null) {
            removeTree(current, keyspace);
            return;
        }
        if (log.isPaused()) {
            log.setPaused(false);
            // A batch that is being written may still skip writes.
            var _ = database.getWriter().readSequenceBetweenBatches();
        }
        if (ingestionCount == IngestionTracker.UNSTABLE) {
            return;
        }
        long treeVersion = keyspace.getTreeVersion();
        LookupTree previous = current.trees.get(keyspace);
        if (previous != null
                && previous.treeVersion() == treeVersion
                && previous.ingestionCount() == ingestionCount
                && previous.unflushedKeys().getFlushedSequence() == flushed) {
            return;
        }
        long ingestionSequence = keyspace.getIngestions().getLastSequence();
        boolean needsFlush = flushed < Math.max(current.startSequence, log.getLastSkippedSequence())
                || (flushed < ingestionSequence && log.getFirstSequence() <= ingestionSequence);
        FileTree previousFiles = previous == null ? FileTree.EMPTY : previous.files();
        FileTree files = new FileTree(
                new FlushedFiles(keyspace.getRocksDb(), keyspace.getHandle()),
                previousFiles,
                countFreeDescriptors(current) + previousFiles.getOpenFileCount(),
                current.cache);
        current.trees.put(
                keyspace,
                new LookupTree(
                        files, log.dropFlushedWrites(flushed), current.cache, treeVersion, ingestionCount, needsFlush));
        previousFiles.closeFilesExcept(files);
        if (files.getOpenFailure() != null && keyspace.getTreeVersion() == treeVersion && !hasLoggedOpenFailure) {
            hasLoggedOpenFailure = true;
            LOG.warn(
                    "some reads of {} block a worker thread: {}",
                    keyspace,
                    files.getOpenFailure().getMessage());
        }
    }

    private static long countFreeDescriptors(Tracking current) {
        long limit = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : 0;
        return limit / DESCRIPTOR_LIMIT_DIVISOR
                - current.trees.values().stream()
                        .mapToLong(tree -> tree.files().getOpenFileCount())
                        .sum();
    }

    private static void removeTree(Tracking current, Keyspace keyspace) {
        LookupTree tree = current.trees.remove(keyspace);
        if (tree != null) {
            tree.files().closeFilesExcept(FileTree.EMPTY);
        }
    }

    /** Returns false if it has returned true since {@link #flushWrites} last ended. */
    boolean tryReserveFlush() {
        return isFlushReserved.compareAndSet(false, true);
    }

    /** Flushes the batches that are written, for the next {@link #refreshTrees}. Blocks. */
    void flushWrites() {
        try {
            long sequence = database.getWriter().readSequenceBetweenBatches();
            database.flushThrough(sequence);
            flushedSequence.recordFlush(sequence);
        } finally {
            isFlushReserved.set(false);
        }
    }

    /** Closes the files, and relieves apply. The cache stays, because pending lookups may fill it. */
    synchronized void stopTracking() {
        Tracking current = tracking;
        if (current != null) {
            // Lookups must stop before the first write that is not recorded.
            tracking = null;
            database.getWriter().stopTracking();
            current.trees.keySet().forEach(keyspace -> removeTree(current, keyspace));
        }
    }

    /** No lookup may be pending. */
    synchronized void close() {
        stopTracking();
        if (cache != null) {
            cache.close();
        }
    }
}
