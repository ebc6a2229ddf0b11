package io.quorate.store;

import java.util.Arrays;

/**
 * Derives from the backlog of compactions how much a node slows the replay of a long absence, which would otherwise
 * outrun them and fill the disk (journal/sustained-compaction.md).
 */
public final class ReplayThrottle {
    /** What leveled compaction leaves above the last level. */
    private static final int LEVELED_DIVISOR = 9;

    private ReplayThrottle() {}

    /** See {@link MergeBacklog#computeDelayFactor}. */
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
        return new MergeBacklog(excessBytes, lastLevelBytes, CompactionBacklog.countLevel0Files(database))
                .computeDelayFactor(database.getOptions().getBaseLevelBytes());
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
