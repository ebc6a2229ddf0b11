package io.quorate.store;

import java.util.Arrays;

/**
 * Derives from the backlog of compactions how much a node slows the replay of a long absence, which would otherwise
 * outrun them and fill the disk (journal/sustained-compaction.md).
 */
public final class ReplayThrottle {
    /** Apply keeps an eighth of its speed, so no compaction that fails can stop a replay. */
    static final double MAX_DELAY_FACTOR = 7;

    /** What leveled compaction leaves above the last level. */
    private static final int LEVELED_DIVISOR = 9;

    /** Each such share of the last levels that waits to be freed adds one to the factor. */
    private static final double EXCESS_SHARE_PER_FACTOR = 0.01;

    /** Each further two files add one, so that the factor is high before a {@link TieredMerger} gives up. */
    static final int MAX_UNDELAYED_LEVEL_0_FILE_COUNT = 10;

    private ReplayThrottle() {}

    /** Returns the time for which apply should pause, as a multiple of the time that it has worked. */
    public static double measureDelayFactor(Store store) {
        Database database = store.getGeneration().database();
        if (!database.tryRetain()) {
            return 0;
        }
        try {
            return measureDelayFactor(database);
        } finally {
            database.release();
        }
    }

    private static double measureDelayFactor(Database database) {
        long excessBytes = 0;
        long lastLevelBytes = 0;
        for (Keyspace keyspace : database.getKeyspaces().listColumnFamilies()) {
            if (keyspace.tryRetain()) {
                try {
                    long[] levelBytes = keyspace.measureLevelBytes();
                    lastLevelBytes += levelBytes[levelBytes.length - 1];
                    excessBytes += keyspace.getTieredExcessBytes().orElseGet(() -> measureExcess(keyspace, levelBytes));
                } finally {
                    keyspace.release();
                }
            }
        }
        double bytesPerFactor = Math.max(EXCESS_SHARE_PER_FACTOR * lastLevelBytes, (double)
                database.getOptions().getBaseLevelBytes());
        double fileFactor = (CompactionBacklog.countLevel0Files(database) - MAX_UNDELAYED_LEVEL_0_FILE_COUNT) / 2.0;
        // The first step is what compactions that keep up have in progress.
        return Math.clamp(Math.max(excessBytes / bytesPerFactor - 1, fileFactor), 0, MAX_DELAY_FACTOR);
    }

    /** Counts only what RocksDB intends to compact. */
    private static long measureExcess(Keyspace keyspace, long[] levelBytes) {
        int lastLevel = levelBytes.length - 1;
        return Math.clamp(
                Arrays.stream(levelBytes, 1, lastLevel).sum() - levelBytes[lastLevel] / LEVELED_DIVISOR,
                0,
                keyspace.readProperty("rocksdb.estimate-pending-compaction-bytes"));
    }
}
