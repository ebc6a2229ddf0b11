package io.quorate.store;

import io.quorate.base.PeriodicTask;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the leveled compactions of a migration's keyspaces by the cheaper ones of a {@link TieredMerger}, and bounds
 * the space of their superseded entries (journal/sustained-compaction.md). The caller holds references to the keyspaces.
 * Thread-safe.
 */
public final class CompactionDeferral implements AutoCloseable {
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);

    /**
     * All levels above the last may together hold this share of the source's last levels. Leveled compaction leaves 11%
     * in each layout, and a node's files must stay within 2.3 times the table.
     */
    private static final double MAX_UPPER_LEVEL_SHARE = 0.28;

    /** The merges begin to free space when no more than this many steps fit before it is low. */
    private static final int SPARE_STEP_COUNT = 5;

    private final KeyspaceMaintenance maintenance;
    private final long minSpareBytes;
    private final List<Keyspace> sourceKeyspaces;
    private final List<TieredMerger> mergers;
    private @Nullable PeriodicTask task;

    CompactionDeferral(Store store, List<Keyspace> sourceKeyspaces, List<Keyspace> candidates) {
        this.sourceKeyspaces = sourceKeyspaces;
        RocksOptions options = store.getGeneration().database().getOptions();
        maintenance = store.getMaintenance();
        minSpareBytes = SPARE_STEP_COUNT * options.getMaxCompactionBytes();
        mergers = candidates.stream()
                .filter(keyspace -> !keyspace.isShared())
                .distinct()
                .map(keyspace -> new TieredMerger(keyspace, maintenance, options))
                .toList();
    }

    /**
     * Defers nothing if the source is too small for its compactions to matter.
     *
     * @param sourceKeyspaces the source's rows, followed by any of its indexes. Their size bounds the space for runs.
     */
    public static CompactionDeferral start(Store store, List<Keyspace> sourceKeyspaces, List<Keyspace> keyspaces) {
        CompactionDeferral deferral = new CompactionDeferral(store, sourceKeyspaces, keyspaces);
        Keyspace rows = sourceKeyspaces.getFirst();
        if (rows.getFileBytes() > store.getGeneration().database().getOptions().getBaseLevelBytes()) {
            deferral.startUpdates();
        }
        return deferral;
    }

    private synchronized void startUpdates() {
        Runnable update = () -> updateKeyspaces(maintenance.getSpareBytes());
        update.run();
        task = PeriodicTask.start("defer compactions", UPDATE_INTERVAL, update);
    }

    /**
     * Nothing is deferred while {@code spareBytes} is negative. Space beyond the bound is left to the merger that frees the most for
     * each byte that it rewrites. Level 0 is not counted, because its size does not grow with the time.
     */
    void updateKeyspaces(long spareBytes) {
        long totalUpperBytes = 0;
        double maxShare = 0;
        TieredMerger selected = null;
        for (TieredMerger merger : mergers) {
            long[] levelBytes = merger.getKeyspace().measureLevelBytes();
            long lastLevelBytes = levelBytes[levelBytes.length - 1];
            long tierBytes = Arrays.stream(levelBytes, 1, levelBytes.length - 1).sum();
            long upperBytes = tierBytes == 0 ? 0 : tierBytes + merger.getDeletedBytes();
            totalUpperBytes += upperBytes;
            double share = (double) upperBytes / Math.max(1, lastLevelBytes);
            if (share > maxShare && merger.isActive()) {
                maxShare = share;
                selected = merger;
            }
        }
        long sourceBytes = sourceKeyspaces.stream()
                .map(Keyspace::measureLevelBytes)
                .mapToLong(levelBytes -> levelBytes[levelBytes.length - 1])
                .sum();
        long maxBytes = (long) (MAX_UPPER_LEVEL_SHARE * sourceBytes);
        // Below half of the bound, the rewrites for each freed byte would soon exceed what one thread can do.
        long allowedBytes =
                Math.clamp(totalUpperBytes + Math.min(spareBytes - minSpareBytes, maxBytes), maxBytes / 2, maxBytes);
        long excessBytes = Math.max(0, totalUpperBytes - allowedBytes);
        for (TieredMerger merger : mergers) {
            merger.updateKeyspace(spareBytes < 0, merger.equals(selected) ? excessBytes : 0);
        }
    }

    @Override
    public synchronized void close() {
        if (task != null) {
            task.close();
        }
        mergers.forEach(TieredMerger::close);
    }
}
