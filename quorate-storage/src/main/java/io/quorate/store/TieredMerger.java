package io.quorate.store;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactionOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends RocksDB's compactions of one keyspace, and runs the steps of a {@link MergePlanner} instead. RocksDB takes over
 * while space is low or the merges fail or fall behind, and while clients scan the keyspace often, because no filter
 * spares a scan its seek in each sorted run. The caller holds a reference to the keyspace until {@link #close} returns.
 * Thread-safe.
 */
final class TieredMerger implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TieredMerger.class);

    /** Merges that fall this far behind the flushes are left to RocksDB's threads. */
    static final int MAX_LEVEL_0_FILE_COUNT = 20;

    /** From about 250 scans a second, the seeks in the additional runs cost more than the compactions. */
    static final int MAX_SCANS_PER_UPDATE = 125;

    /** About a minute. Each change of the state makes RocksDB write the options of all keyspaces. */
    static final int LEVELED_UPDATE_COUNT = 120;

    private enum Outcome {
        MERGED,
        NOTHING_DUE,
        FAILED
    }

    private final Keyspace keyspace;
    private final KeyspaceMaintenance maintenance;
    private final RocksOptions options;

    /** Only the merge thread uses the planner, which is null while RocksDB compacts. */
    private @Nullable MergePlanner planner;

    private long lastScanCount;
    private int remainingLeveledUpdateCount;
    private boolean isMerging;
    private boolean isClosed;
    private volatile long deletedBytes;

    TieredMerger(Keyspace keyspace, KeyspaceMaintenance maintenance, RocksOptions options) {
        this.keyspace = keyspace;
        this.maintenance = maintenance;
        this.options = options;
        lastScanCount = keyspace.getScanCount();
    }

    Keyspace getKeyspace() {
        return keyspace;
    }

    /** Returns the space that the tombstones would have freed at the last step. */
    long getDeletedBytes() {
        return deletedBytes;
    }

    /** Returns whether this merger, and not RocksDB, chooses the compactions. */
    boolean isActive() {
        return keyspace.getTieredExcessBytes().isPresent();
    }

    /**
     * Call it twice a second. It does not wait for a step.
     *
     * @param excessBytes the space to free by merges into the last level
     */
    synchronized void updateKeyspace(boolean isSpaceLow, long excessBytes) {
        if (isClosed) {
            return;
        }
        int level0FileCount = keyspace.countLevel0Files();
        if (pollScans() || isSpaceLow || level0FileCount >= MAX_LEVEL_0_FILE_COUNT) {
            resumeCompactions();
            return;
        }
        if (remainingLeveledUpdateCount > 0) {
            remainingLeveledUpdateCount--;
            return;
        }
        keyspace.setTieredExcessBytes(OptionalLong.of(excessBytes));
        MergePlanner current = planner;
        if (current == null) {
            planner = new MergePlanner(options.getMaxCompactionBytes());
            setSuspended(true);
        } else if (!isMerging && (level0FileCount >= MergePlanner.LEVEL_0_FILE_COUNT || excessBytes > 0)) {
            scheduleStep(current);
        }
    }

    private void scheduleStep(MergePlanner current) {
        isMerging = true;
        maintenance.scheduleMerge(keyspace, () -> runStep(current));
    }

    /** Returns whether the keyspace was scanned often since the previous update. */
    private boolean pollScans() {
        long previousCount = lastScanCount;
        lastScanCount = keyspace.getScanCount();
        return lastScanCount - previousCount > MAX_SCANS_PER_UPDATE;
    }

    private void runStep(MergePlanner current) {
        Outcome outcome = Outcome.FAILED;
        try {
            outcome = isActive() ? tryStep(current) : Outcome.NOTHING_DUE;
        } catch (RocksDBException | IllegalArgumentException e) {
            // The Java binding has no code for the status ColumnFamilyDropped, and throws the second exception for it.
            // RocksDB has recorded an I/O error or a damaged file as it does for its own compactions.
            if (isActive()) {
                LOG.warn("cannot merge the files of {}: {}", keyspace, e.getMessage());
            }
        } finally {
            finishStep(outcome);
        }
    }

    private Outcome tryStep(MergePlanner current) throws RocksDBException {
        TreeShape tree = TreeShape.readShape(keyspace);
        deletedBytes = tree.estimateDeletedBytes();
        if (tree.hasRunningCompaction()) {
            // It began before the suspension.
            return Outcome.NOTHING_DUE;
        }
        int threadCount = countThreads(tree);
        MergePlanner.Step step = current.planMerge(tree);
        if (step == null) {
            if (keyspace.getTieredExcessBytes().orElse(0) == 0) {
                return Outcome.NOTHING_DUE;
            }
            step = current.planReclamation(tree);
            if (step == null) {
                // The excess may be that of the time before the previous step.
                return tree.sumBytes(1, tree.getLastLevel() - 1) == 0 ? Outcome.NOTHING_DUE : Outcome.FAILED;
            }
            reduceExcess(step.movedBytes());
        }
        LOG.debug(
                "merging {} MiB of {} into level {} with thread_count={}; MiB in each level: {}",
                step.movedBytes() >> 20,
                keyspace,
                step.outputLevel(),
                threadCount,
                tree.levels().stream()
                        .map(files -> TreeShape.sumBytes(files) >> 20)
                        .toList());
        try (CompactionOptions compaction =
                options.createCompactionOptions(step.outputLevel() == tree.getLastLevel(), threadCount)) {
            List<String> fileNames =
                    step.files().stream().map(TreeShape.File::name).toList();
            keyspace.getRocksDb()
                    .compactFiles(compaction, keyspace.getHandle(), fileNames, step.outputLevel(), 0, null);
        }
        return Outcome.MERGED;
    }

    /** One thread is enough for peak load, but not for a replay or for the last level of the largest tables. */
    private int countThreads(TreeShape tree) {
        MergeBacklog backlog = new MergeBacklog(
                keyspace.getTieredExcessBytes().orElse(0),
                tree.sumBytes(tree.getLastLevel(), tree.getLastLevel()),
                tree.levels().getFirst().size());
        return backlog.countThreads(options.getBaseLevelBytes());
    }

    /** The next step queues behind those of the other keyspaces. */
    private synchronized void finishStep(Outcome outcome) {
        isMerging = false;
        if (outcome == Outcome.FAILED) {
            resumeCompactions();
        } else if (outcome == Outcome.MERGED && planner != null) {
            scheduleStep(planner);
        }
    }

    /** Keeps the steps before the next update from freeing more than was asked for. */
    private synchronized void reduceExcess(long freedBytes) {
        keyspace.getTieredExcessBytes()
                .ifPresent(bytes -> keyspace.setTieredExcessBytes(OptionalLong.of(Math.max(0, bytes - freedBytes))));
    }

    private void resumeCompactions() {
        remainingLeveledUpdateCount = LEVELED_UPDATE_COUNT;
        deletedBytes = 0;
        keyspace.setTieredExcessBytes(OptionalLong.empty());
        if (planner != null) {
            planner = null;
            setSuspended(false);
        }
    }

    private void setSuspended(boolean suspends) {
        try {
            keyspace.setOptions(MutableColumnFamilyOptions.builder()
                    .setDisableAutoCompactions(suspends)
                    .build());
        } catch (RocksDBException e) {
            // RocksDB applies the option before it writes its options file, which the store never reads.
            LOG.warn("cannot record the options of {}: {}", keyspace, e.getMessage());
        }
    }

    /** A step that has begun finishes in the background, unless the keyspace is dropped. */
    @Override
    public synchronized void close() {
        isClosed = true;
        resumeCompactions();
    }
}
