package io.quorate.store;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.CompactionOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends RocksDB's compactions of one keyspace, and merges each group of flushed files into one sorted run that stays in
 * level 0. An entry is then rewritten once, instead of several times in each level. When the runs exceed their bounds,
 * RocksDB compacts until nothing is due in any level, and the next cycle begins. The caller holds a reference to the
 * keyspace until {@link #close} returns. Thread-safe.
 */
final class Level0Merger implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Level0Merger.class);

    static final int FILES_PER_RUN = 8;

    /** Every run costs a lookup one probe of a filter, and a scan one seek. */
    static final int MAX_RUN_COUNT = 5;

    /** Merges that fall this far behind the flushes are left to RocksDB's threads. */
    private static final int MAX_UNMERGED_FILE_COUNT = 2 * FILES_PER_RUN;

    /** Level 0 may hold this part of the last level's size. Its compaction needs as much space again. */
    private static final int LEVEL_0_DIVISOR = 10;

    private final Keyspace keyspace;
    private final KeyspaceMaintenance maintenance;
    private final BooleanSupplier allowsRun;
    private final Set<String> runFileNames = new HashSet<>();
    private boolean isSuspended;
    private boolean hasResumed;
    private boolean isMerging;
    private boolean isClosed;

    /** {@code allowsRun} is asked before each merge, and ends the cycle by returning false. */
    Level0Merger(Keyspace keyspace, KeyspaceMaintenance maintenance, BooleanSupplier allowsRun) {
        this.allowsRun = allowsRun;
        this.keyspace = keyspace;
        this.maintenance = maintenance;
    }

    /** Call it regularly. It does not wait for a merge. */
    synchronized void updateKeyspace(boolean isSpaceLow) {
        if (isClosed) {
            return;
        }
        int unmergedFileCount = keyspace.countUnmergedLevel0Files();
        if (isSpaceLow || unmergedFileCount >= MAX_UNMERGED_FILE_COUNT) {
            resumeCompactions();
        } else if (!isSuspended) {
            if (!hasResumed
                    || (!isMerging && keyspace.readProperty("rocksdb.estimate-pending-compaction-bytes") == 0)) {
                setSuspended(true);
            }
        } else if (!isMerging && unmergedFileCount >= FILES_PER_RUN) {
            startMerge();
        }
    }

    private void startMerge() {
        ColumnFamilyMetaData tree = keyspace.getRocksDb().getColumnFamilyMetaData(keyspace.getHandle());
        // Level 0 is listed from the newest file. A compaction that began before the suspension may hold the oldest.
        List<String> fileNames = tree.levels().getFirst().files().stream()
                .takeWhile(file -> !file.beingCompacted() && !runFileNames.contains(extractName(file.fileName())))
                .map(SstFileMetaData::fileName)
                .toList();
        if (fileNames.size() < FILES_PER_RUN) {
            return;
        }
        if (canAddRun(tree)) {
            isMerging = true;
            maintenance.scheduleMerge(keyspace, () -> mergeFiles(fileNames));
        } else {
            resumeCompactions();
        }
    }

    private boolean canAddRun(ColumnFamilyMetaData tree) {
        return runFileNames.size() < MAX_RUN_COUNT
                && tree.levels().getFirst().size() <= tree.levels().getLast().size() / LEVEL_0_DIVISOR
                && allowsRun.getAsBoolean();
    }

    private void mergeFiles(List<String> fileNames) {
        try (CompactionOptions options = new CompactionOptions()) {
            recordMerge(
                    isMergeNeeded()
                            ? keyspace.getRocksDb().compactFiles(options, keyspace.getHandle(), fileNames, 0, 0, null)
                            : List.of());
        } catch (RocksDBException | IllegalArgumentException e) {
            // The Java binding has no code for the status ColumnFamilyDropped, and throws the second exception for it.
            recordFailure(e);
        }
    }

    private synchronized boolean isMergeNeeded() {
        return isSuspended;
    }

    private synchronized void recordMerge(List<String> outputPaths) {
        isMerging = false;
        if (isSuspended) {
            outputPaths.forEach(path -> runFileNames.add(extractName(path)));
            keyspace.setMergedRunCount(runFileNames.size());
        }
    }

    /** RocksDB has recorded an I/O error or a damaged file as it does for its own compactions. */
    private synchronized void recordFailure(Exception cause) {
        isMerging = false;
        if (isSuspended) {
            LOG.warn("cannot merge the files in level 0 of {}: {}", keyspace, cause.getMessage());
            resumeCompactions();
        }
    }

    private static String extractName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    private void resumeCompactions() {
        hasResumed = true;
        if (isSuspended) {
            runFileNames.clear();
            keyspace.setMergedRunCount(0);
            setSuspended(false);
        }
    }

    private void setSuspended(boolean suspends) {
        isSuspended = suspends;
        try {
            keyspace.setOptions(MutableColumnFamilyOptions.builder()
                    .setDisableAutoCompactions(suspends)
                    .build());
        } catch (RocksDBException e) {
            // RocksDB applies the option before it writes its options file, which the store never reads.
            LOG.warn("cannot record the options of {}: {}", keyspace, e.getMessage());
        }
    }

    /** A merge that has begun finishes in the background, unless the keyspace is dropped. */
    @Override
    public synchronized void close() {
        isClosed = true;
        resumeCompactions();
    }
}
