package io.quorate.store;

/**
 * The work that compactions have yet to do.
 *
 * @param pendingBytes RocksDB's estimate of the bytes that they must rewrite, over all column families
 * @param level0FileCount of the column family that has the most; a compaction is due from 4
 */
public record CompactionBacklog(long pendingBytes, int level0FileCount) {
    static CompactionBacklog measureBacklog(Database database) {
        long pendingBytes = 0;
        int level0FileCount = 0;
        for (Keyspace keyspace : database.getKeyspaces().listColumnFamilies()) {
            if (keyspace.tryRetain()) {
                try {
                    pendingBytes += keyspace.readProperty("rocksdb.estimate-pending-compaction-bytes");
                    level0FileCount = Math.max(level0FileCount, keyspace.countLevel0Files());
                } finally {
                    keyspace.release();
                }
            }
        }
        return new CompactionBacklog(pendingBytes, level0FileCount);
    }
}
