package io.quorate.store;

import io.quorate.store.payload.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.MutableColumnFamilyOptions.MutableColumnFamilyOptionsBuilder;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Returns the space of deleted rows to the file system. RocksDB otherwise compacts only as more data arrives, which a
 * full disk prevents. A short time to live makes its own compactions move every file to the last level, in steps of
 * bounded size; a manual compaction would start a flush that is not atomic. One thread at a time may use it.
 */
public final class TombstoneCompactor {
    private final Store store;
    private final Map<Keyspace, MutableColumnFamilyOptions> originalOptions = new HashMap<>();

    public TombstoneCompactor(Store store) {
        this.store = store;
    }

    /**
     * Compacts, in the background, the keyspaces whose flushed deletions would free more than {@code minFreedBytes}.
     * Repeat the call every few seconds, because it covers only files that are older than a second.
     *
     * @param maxStepBytes the input size of one compaction, which needs as much free space
     */
    public void compactKeyspaces(long minFreedBytes, long maxStepBytes) {
        List<Keyspace> keyspaces =
                store.getGeneration().database().getKeyspaces().listColumnFamilies();
        originalOptions.keySet().retainAll(Set.copyOf(keyspaces));
        for (Keyspace keyspace : keyspaces) {
            if (keyspace.tryRetain()) {
                try {
                    adjustOptions(
                            keyspace,
                            TreeShape.readShape(keyspace).estimateDeletedBytes() > minFreedBytes,
                            maxStepBytes);
                } catch (RocksDBException e) {
                    throw new StoreException("cannot compact the deleted rows of " + keyspace, e);
                } finally {
                    keyspace.release();
                }
            }
        }
    }

    public void stopCompactions() {
        if (!originalOptions.isEmpty()) {
            compactKeyspaces(Long.MAX_VALUE, 0);
        }
    }

    private void adjustOptions(Keyspace keyspace, boolean compacts, long maxStepBytes) throws RocksDBException {
        RocksDB rocksDb = keyspace.getRocksDb();
        if (compacts) {
            if (!originalOptions.containsKey(keyspace)) {
                MutableColumnFamilyOptionsBuilder current = rocksDb.getOptions(keyspace.getHandle());
                originalOptions.put(keyspace, createOptions(current.ttl(), current.maxCompactionBytes()));
            }
            keyspace.setOptions(createOptions(1, maxStepBytes));
        } else if (originalOptions.containsKey(keyspace)) {
            keyspace.setOptions(originalOptions.get(keyspace));
            originalOptions.remove(keyspace);
        }
    }

    private static MutableColumnFamilyOptions createOptions(long ttlSeconds, long maxStepBytes) {
        return MutableColumnFamilyOptions.builder()
                .setTtl(ttlSeconds)
                .setMaxCompactionBytes(maxStepBytes)
                .build();
    }
}
