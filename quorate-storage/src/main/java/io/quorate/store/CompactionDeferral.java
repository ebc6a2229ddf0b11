package io.quorate.store;

import io.quorate.base.PeriodicTask;
import io.quorate.platform.FileDeleter;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the leveled compactions of a migration's keyspaces by the cheaper merges of a {@link Level0Merger}, within
 * bounds (journal/migration-compactions.md). A keyspace that is dropped first is never compacted. The caller holds
 * references to the keyspaces. Thread-safe.
 */
public final class CompactionDeferral implements AutoCloseable {
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);

    /**
     * All levels above the last may together hold this share of the source's last levels. Leveled compaction leaves 11%
     * in each layout, and a node's files must stay within 2.3 times the table.
     */
    private static final double MAX_UPPER_LEVEL_SHARE = 0.28;

    private final List<Keyspace> sourceKeyspaces;
    private final List<Keyspace> keyspaces;
    private final List<Level0Merger> mergers;
    private @Nullable PeriodicTask task;

    CompactionDeferral(
            Store store, List<Keyspace> sourceKeyspaces, List<Keyspace> candidates, BooleanSupplier isThrottled) {
        this.sourceKeyspaces = sourceKeyspaces;
        keyspaces = candidates.stream()
                .filter(keyspace -> !keyspace.isShared())
                .distinct()
                .toList();
        BooleanSupplier allowsRun = () -> !isThrottled.getAsBoolean() && hasSpaceForRun();
        mergers = keyspaces.stream()
                .map(keyspace -> new Level0Merger(keyspace, store.getMaintenance(), allowsRun))
                .toList();
    }

    /**
     * Defers nothing if the source is too small for its compactions to matter.
     *
     * @param sourceKeyspaces the source's rows, followed by any of its indexes. Their size bounds the space for runs.
     * @param isThrottled whether the build lasts too long to gain from runs, so that only one group of files accumulates
     */
    public static CompactionDeferral start(
            Store store, List<Keyspace> sourceKeyspaces, List<Keyspace> keyspaces, BooleanSupplier isThrottled) {
        CompactionDeferral deferral = new CompactionDeferral(store, sourceKeyspaces, keyspaces, isThrottled);
        Keyspace rows = sourceKeyspaces.getFirst();
        if (rows.getFileBytes() > store.getGeneration().database().getOptions().getBaseLevelBytes()) {
            deferral.startUpdates();
        }
        return deferral;
    }

    private synchronized void startUpdates() {
        Runnable update = () -> updateKeyspaces(FileDeleter.PROCESS.isSpaceLow());
        update.run();
        task = PeriodicTask.start("defer compactions", UPDATE_INTERVAL, update);
    }

    private boolean hasSpaceForRun() {
        long upperLevelBytes = keyspaces.stream()
                .mapToLong(keyspace -> keyspace.getFileBytes() - keyspace.getLastLevelBytes())
                .sum();
        long sourceBytes =
                sourceKeyspaces.stream().mapToLong(Keyspace::getLastLevelBytes).sum();
        return upperLevelBytes <= MAX_UPPER_LEVEL_SHARE * sourceBytes;
    }

    /** Nothing is deferred while {@code isSpaceLow}. */
    void updateKeyspaces(boolean isSpaceLow) {
        mergers.forEach(merger -> merger.updateKeyspace(isSpaceLow));
    }

    @Override
    public synchronized void close() {
        if (task != null) {
            task.close();
        }
        mergers.forEach(Level0Merger::close);
    }
}
