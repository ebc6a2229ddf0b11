package io.quorate.store;

import java.util.regex.Pattern;

/**
 * The work that compactions have yet to do.
 *
 * @param pendingBytes RocksDB's estimate of the bytes that they must rewrite, over all column families
 * @param level0FileCount of the column family that has the most; a compaction is due from 4
 * @param level0CompactionBytes the largest size of a level 0 and the level below it, which are compacted in one step
 */
public record CompactionBacklog(long pendingBytes, int level0FileCount, long level0CompactionBytes) {
    /** A line of the property {@code rocksdb.levelstats}: the level, its file count unless that is 0, and its MiB. */
    private static final Pattern NONEMPTY_LEVEL = Pattern.compile("(?m)^ *\\d+ +[1-9]\\d* +(\\d+)$");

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
                        level0CompactionBytes = Math.max(level0CompactionBytes, measureFirstTwoLevels(keyspace));
                    }
                } finally {
                    keyspace.release();
                }
            }
        }
        return new CompactionBacklog(pendingBytes, level0FileCount, level0CompactionBytes);
    }

    /** Returns only the {@link #level0FileCount}, which is cheap to read. */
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
    private static long measureFirstTwoLevels(Keyspace keyspace) {
        return NONEMPTY_LEVEL
                .matcher(keyspace.readTextProperty("rocksdb.levelstats"))
                .results()
                .limit(2)
                .mapToLong(level -> Long.parseLong(level.group(1)) << 20)
                .sum();
    }
}
