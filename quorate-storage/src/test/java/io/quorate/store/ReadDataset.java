package io.quorate.store;

import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The table of the main job in a store, after inserts and then the main job's mix of writes, with the expected result of
 * every read. The expected results come from the generator of the writes, not from the store. Immutable.
 */
final class ReadDataset {
    static final int RANGE_LIMIT = 10;

    /** The store's part of a node of 2 GiB, divided by 32 million rows. Fewer rows get the same levels and hit rates. */
    private static final int STORE_BYTES_PER_ROW = 11;

    private static final long MIN_STORE_BYTES = 8L << 20;
    private static final int INSERTS_PER_MIXED_WRITE = 8;
    private static final int BATCH_SIZE = 500;
    private static final int LEVEL_0_FILE_COUNT = 2;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** {@code id} is a row id, or the customer id of a range read. {@code key} is the primary key or the index prefix. */
    record Request(boolean isRange, int id, byte[] key, long scheduledNanos) {}

    private final Path directory;
    // By row id.
    private final int[] rowDigests;
    private final int[] customerIds;
    // By customer id.
    private final int[] rangeDigests;

    private ReadDataset(Path directory) throws IOException {
        this.directory = directory;
        IntBuffer expected =
                ByteBuffer.wrap(Files.readAllBytes(getExpectedFile(directory))).asIntBuffer();
        rowDigests = readArray(expected);
        customerIds = readArray(expected);
        rangeDigests = readArray(expected);
    }

    /** Opens the dataset in {@code directory}, or creates one from {@code insertCount} inserts if there is none. */
    static ReadDataset openOrCreate(Path directory, int insertCount) throws IOException, RocksDBException {
        if (!Files.exists(getExpectedFile(directory))) {
            int mixedWriteCount = insertCount / INSERTS_PER_MIXED_WRITE;
            try (Store store = openStore(directory, insertCount)) {
                ApplyBenchmark writes = new ApplyBenchmark(store, insertCount + mixedWriteCount);
                applyWrites(store, writes, insertCount, writes::createInsert);
                applyWrites(store, writes, mixedWriteCount, writes::createMixedWrite);
                // Level 0 of a node under load is rarely empty.
                for (int i = 0; i < 2 * LEVEL_0_FILE_COUNT && countLevel0Files(store) < LEVEL_0_FILE_COUNT; i++) {
                    applyWrites(store, writes, insertCount / 400, writes::createMixedWrite);
                }
                int flushCount = Integer.getInteger("flush.count", 0);
                List<Keyspace> keyspaces = store.getGeneration().database().getKeyspaces().listColumnFamilies();
                for (Keyspace keyspace : keyspaces) {
                    keyspace.setOptions(org.rocksdb.MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
                }
                int[] runCounts = new int[keyspaces.size()];
                for (int flush = 0; flush < flushCount; flush++) {
                    for (int i = 0; i < insertCount / 320 / BATCH_SIZE; i++) {
                        writes.applyBatch(java.util.stream.Stream.generate(writes::createMixedWrite).limit(BATCH_SIZE).toList());
                    }
                    store.flush();
                    for (int i = 0; i < runCounts.length; i++) {
                        Keyspace keyspace = keyspaces.get(i);
                        if (keyspace.countLevel0Files() - runCounts[i] >= 8) {
                            keyspace.getRocksDb().compactFiles(new org.rocksdb.CompactionOptions(), keyspace.getHandle(),
                                keyspace.getRocksDb().getColumnFamilyMetaData(keyspace.getHandle()).levels().getFirst().files().stream().limit(8).map(file -> file.fileName()).toList(), 0, 0, null);
                            runCounts[i]++;
                        }
                    }
                }
                writeExpectedResults(getExpectedFile(directory), writes, getTable(store));
            }
        }
        return new ReadDataset(directory);
    }

    static TableDefinition getTable(Store store) {
        return store.getCatalog().getTable("shop", "orders");
    }

    Store openStore() {
        return openStore(directory, rowDigests.length);
    }

    int getRowCount() {
        return rowDigests.length;
    }

    /** Chooses from the first {@code rowCount} rows, with the distribution of the writes. */
    int chooseId(SplittableRandom random, int rowCount, boolean isRange) {
        int rowId = ApplyBenchmark.chooseRow(random, rowCount);
        return isRange ? customerIds[rowId] : rowId;
    }

    void checkResult(Request request, List<byte[]> rows) {
        int expectedDigest = (request.isRange() ? rangeDigests : rowDigests)[request.id()];
        if (computeDigest(rows) != expectedDigest) {
            throw new IllegalStateException("wrong result of %d rows for isRange=%b, id=%d"
                    .formatted(rows.size(), request.isRange(), request.id()));
        }
    }

    private static Store openStore(Path directory, int rowCount) {
        long memoryBytes = Math.max(MIN_STORE_BYTES, (long) rowCount * STORE_BYTES_PER_ROW);
        return Store.open(directory.resolve("store"), StoreOptions.forMemory(memoryBytes));
    }

    /** Returns once the writes are flushed and no compaction is due. */
    private static void applyWrites(Store store, ApplyBenchmark writes, int writeCount, Supplier<byte[]> payloads)
            throws RocksDBException {
        for (int written = 0; written < writeCount; written += BATCH_SIZE) {
            writes.applyBatch(IntStream.range(0, Math.min(BATCH_SIZE, writeCount - written))
                    .mapToObj(_ -> payloads.get())
                    .toList());
        }
        store.flush();
        RocksDB rocksDb = store.getGeneration().database().getRocksDb();
        while (rocksDb.getAggregatedLongProperty("rocksdb.compaction-pending") > 0
                || rocksDb.getLongProperty("rocksdb.num-running-compactions") > 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private static int countLevel0Files(Store store) {
        try (ReadView view = store.openReadView()) {
            return view.getKeyspace(getTable(store).primaryKey().keyspaceId()).countLevel0Files();
        }
    }

    private static void writeExpectedResults(Path file, ApplyBenchmark writes, TableDefinition table)
            throws IOException {
        RowCodec rowCodec = new RowCodec(table);
        KeyCodec indexCodec = new KeyCodec(table, table.indexes().get(1));
        int[] customerIds = writes.getCustomerIds();
        int[] rowDigests = new int[customerIds.length];
        int[] rangeDigests = new int[Arrays.stream(customerIds).max().orElseThrow() + 1];
        IntStream.range(0, customerIds.length)
                .boxed()
                .collect(Collectors.groupingBy(id -> customerIds[id]))
                .forEach((customerId, ids) -> {
                    List<Map.Entry<byte[], byte[]>> rowsByIndexKey = new ArrayList<>();
                    for (int id : ids) {
                        byte[] row = writes.encodeRow(id);
                        if (row != null) {
                            rowDigests[id] = computeDigest(List.of(row));
                            rowsByIndexKey.add(Map.entry(indexCodec.encodeKey(rowCodec.decodeRow(row)), row));
                        }
                    }
                    rangeDigests[customerId] = computeDigest(rowsByIndexKey.stream()
                            .sorted(Map.Entry.comparingByKey(Arrays::compareUnsigned))
                            .limit(RANGE_LIMIT)
                            .map(Map.Entry::getValue)
                            .toList());
                });
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * (3 + 2 * rowDigests.length + rangeDigests.length));
        IntBuffer output = bytes.asIntBuffer();
        Arrays.asList(rowDigests, customerIds, rangeDigests)
                .forEach(array -> output.put(array.length).put(array));
        Files.write(file, bytes.array());
    }

    /** Returns 0 for no rows. */
    private static int computeDigest(List<byte[]> rows) {
        CRC32C checksum = new CRC32C();
        rows.forEach(checksum::update);
        return (int) checksum.getValue();
    }

    private static int[] readArray(IntBuffer source) {
        int[] array = new int[source.get()];
        source.get(array);
        return array;
    }

    static Path getExpectedFile(Path directory) {
        return directory.resolve("expected-results");
    }
}
