package io.quorate.store;

import java.util.regex.Pattern;

/**
 * The work that compactions have yet to do.
 *
 * @param pendingBytes RocksDB's estimate of the bytes that they must rewrite, over all column families
 * @param level0FileCount of the column family that has the most; a compaction is due from 4
 * @param level0CompactionBytes the largest size of a level 0 and its base level, which are compacted in one step
 */
public record CompactionBacklog(long pendingBytes, int level0FileCount, long level0CompactionBytes) {
    /** A line of the property {@code rocksdb.levelstats}: the level, its file count and its MiB. */
    private static final Pattern LEVEL = Pattern.compile("(?m)^ *(\\d+) +\\d+ +(\\d+)$");

    static CompactionBacklog measureBacklog(Database database) {
        long pendingBytes = 0;
        int level0FileCount = 0;
        long level0CompactionBytes = 0;
        for (Keyspace keyspace : database.getKeyspaces().listColumnFamilies()) {
            if (keyspace.tryRetain()) {
                try {
                    pendingBytes += keyspace.readProperty("rocksdb.estimate-pending-compaction-bytes");
                    int fileCount = keyspace.countLevel0Files();
                    if (fileCount > 0) {
                        level0FileCount = Math.max(level0FileCount, fileCount);
                        level0CompactionBytes = Math.max(level0CompactionBytes, measureLevel0Input(keyspace));
                    }
                } finally {
                    keyspace.release();
                }
            }
        }
        return new CompactionBacklog(pendingBytes, level0FileCount, level0CompactionBytes);
    }

    /** Returns the largest {@link Keyspace#countLevel0Files}, which is cheap to read. */
    static int countLevel0Files(Database database) {
        int maxFileCount = 0;
        for (Keyspace keyspace : database.getKeyspaces().listColumnFamilies()) {
            if (keyspace.tryRetain()) {
                try {
                    maxFileCount = Math.max(maxFileCount, keyspace.countLevel0Files());
                } finally {
                    keyspace.release();
                }
            }
        }
        return maxFileCount;
    }

    /** Unlike the column family's metadata, the property creates no Java object for each file. */
    private static long measureLevel0Input(Keyspace keyspace) {
        long baseLevel = keyspace.readProperty("rocksdb.base-level");
        return LEVEL.matcher(keyspace.readTextProperty("rocksdb.levelstats"))
                .results()
                .filter(level -> Integer.parseInt(level.group(1)) <= baseLevel)
                .mapToLong(level -> Long.parseLong(level.group(2)) << 20)
                .sum();
    }
}
