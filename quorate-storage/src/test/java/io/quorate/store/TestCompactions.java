package io.quorate.store;

import io.quorate.testing.Polling;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * For tests that depend on the files of a store. Even without a flush, RocksDB rewrites a file that has no older one
 * below it once a snapshot is released.
 */
public final class TestCompactions {
    private TestCompactions() {}

    /** Applies to the metadata and the existing keyspaces. Disabling waits for the running compactions. */
    public static void setEnabled(Store store, boolean isEnabled) {
        Database database = store.getGeneration().database();
        MutableColumnFamilyOptions options = MutableColumnFamilyOptions.builder()
                .setDisableAutoCompactions(!isEnabled)
                .build();
        try {
            database.getRocksDb().setOptions(options);
            for (Keyspace keyspace : database.getKeyspaces().listColumnFamilies()) {
                keyspace.setOptions(options);
            }
        } catch (RocksDBException e) {
            throw new AssertionError("cannot set the options of " + database, e);
        }
        if (!isEnabled) {
            Polling.waitUntil("no compaction is running", () -> !isCompactionRunning(database.getRocksDb()));
        }
    }

    static void waitUntilIdle(Store store) {
        RocksDB rocksDb = store.getGeneration().database().getRocksDb();
        Polling.waitUntil(
                "no compaction is pending or running",
                () -> rocksDb.getAggregatedLongProperty("rocksdb.compaction-pending") == 0
                        && !isCompactionRunning(rocksDb));
    }

    private static boolean isCompactionRunning(RocksDB rocksDb) throws RocksDBException {
        return rocksDb.getLongProperty("rocksdb.num-running-compactions") > 0;
    }
}
