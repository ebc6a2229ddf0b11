package io.quorate.store;

import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.cache.RowCache;
import io.quorate.store.cache.RowKey;
import io.quorate.store.sst.ResidentFile;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** Prototype: what the event loops share. */
final class PrototypeState {
    /** Reads that the kernel's count of read system calls omits. */
    static final LongAdder ASYNCHRONOUS_READ_COUNT = new LongAdder();

    enum Counter {
        SUBMISSIONS,
        SUBMITTED_READS,
        LOOKUPS,
        LOOKUP_FILES,
        LOOKUP_BLOCKS,
        SEEKS,
        SEEK_RUNS,
        SEEK_RUNS_WITH_ENTRIES,
        SEEK_READS,
        SEEK_READS_WITHOUT_ENTRIES;

        final LongAdder total = new LongAdder();
    }

    record CachedBlock(ResidentFile file, int blockIndex, ResidentFile.Block block) {}

    final Store store;
    final Keyspace rows;
    final Keyspace index;
    final ResidentTree rowTree;
    final ResidentTree indexTree;
    /** Direct-mapped. Entries are immutable, so races are benign. */
    final CachedBlock[] blockCache;

    private final KeyCodec indexKeys;
    private final RowCache rowCache;

    PrototypeState(Store store, StoreOptions options) {
        this.store = store;
        TableDefinition table = ReadDataset.getTable(store);
        try (ReadView view = store.openReadView()) {
            rows = view.getKeyspace(table.primaryKey().keyspaceId());
            index = view.getKeyspace(table.indexes().get(1).keyspaceId());
        }
        rowTree = new ResidentTree(rows);
        indexTree = new ResidentTree(index);
        indexKeys = new KeyCodec(table, table.indexes().get(1));
        rowCache = store.getGeneration().database().getRowCache();
        // RocksDB's cache has both budgets while the memtables are empty. A quarter is left for indexes and filters.
        blockCache = new CachedBlock[(int) ((options.blockCacheBytes() + options.writeBufferBytes()) * 3 / 4 / 4200)];
    }

    byte[] findCachedRow(byte[] key, long sequence) {
        return rowCache.findRow(new RowKey(rows.getColumnFamilyId(), key), sequence);
    }

    void offerRow(byte[] key, byte[] row, long sequence) {
        if (row != null) {
            rowCache.offerRow(new RowKey(rows.getColumnFamilyId(), key), row, sequence);
        }
    }

    byte[] extractPrimaryKey(byte[] indexKey) {
        return Arrays.copyOfRange(indexKey, indexKeys.getPrefixLength(indexKey, 2), indexKey.length);
    }

    int getCacheSlot(ResidentFile file, int blockIndex) {
        return (int) Long.remainderUnsigned(
                (file.directDescriptor * 1_000_003L + blockIndex) * 0x9E3779B97F4A7C15L >>> 16, blockCache.length);
    }
}
