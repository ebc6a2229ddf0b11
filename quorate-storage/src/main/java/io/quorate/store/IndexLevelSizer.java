package io.quorate.store;

import io.quorate.schema.IndexDefinition;
import io.quorate.store.payload.StoreException;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;

/**
 * Gives each large secondary index a smaller level below level 0. All keyspaces are flushed together, so the files of an
 * index are small, and every four of them cause a rewrite of that whole level (journal/compaction-cost.md). A keyspace
 * is created before its use is known, and so cannot have this option from the start. One thread at a time may use it.
 */
public final class IndexLevelSizer {
    private static final int BASE_LEVEL_DIVISOR = 4;

    private final Store store;
    private final long baseLevelBytes;
    private final Set<Keyspace> resizedKeyspaces = Collections.newSetFromMap(new WeakHashMap<>());

    public IndexLevelSizer(Store store) {
        this.store = store;
        baseLevelBytes = store.getGeneration().database().getOptions().getBaseLevelBytes() / BASE_LEVEL_DIVISOR;
    }

    /** Call it regularly, but not on a full disk: each change makes RocksDB write the options of all keyspaces. */
    public void resizeLevels() {
        try (ReadView view = store.openLatestView()) {
            view.getCatalog().listTables().stream()
                    .filter(view::canRead)
                    .flatMap(table -> table.indexes().stream())
                    .filter(index -> !index.isPrimary())
                    .map(IndexDefinition::keyspaceId)
                    .map(view::getKeyspace)
                    .filter(keyspace -> !keyspace.isShared() && !resizedKeyspaces.contains(keyspace))
                    .forEach(this::resizeLevel);
        }
    }

    private void resizeLevel(Keyspace keyspace) {
        if (keyspace.getFileBytes() > baseLevelBytes) {
            try {
                keyspace.setOptions(MutableColumnFamilyOptions.builder()
                        .setMaxBytesForLevelBase(baseLevelBytes)
                        .build());
            } catch (RocksDBException e) {
                throw new StoreException("cannot resize the levels of " + keyspace, e);
            }
            resizedKeyspaces.add(keyspace);
        }
    }
}
