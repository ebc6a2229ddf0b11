package io.quorate.store;

import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Text;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.WriteEntryBuilder;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Measures the CPU time of apply, of RocksDB's background threads and of reads, on the table and the request mix of
 * the main job, without replication or SQL. Arguments: directory, row count, write count, entries per batch.
 * System properties: {@code store.mib} is the store's memory, and {@code group.version=V1} keeps index blocks whole.
 */
final class ApplyBenchmark {
    private static final int CHUNK_SIZE = 50_000;
    private static final int READ_COUNT = 500_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final LocalDateTime START_TIME = LocalDateTime.of(2025, 1, 1, 0, 0);
    private static final Collation COLLATION = Collation.UTF8MB4_0900_AI_CI;
    private static final TableDefinition ORDERS = new TableDefinition(
            0,
            "shop",
            "orders",
            List.of(
                    Column.of(1, "id", ColumnType.BIGINT, false), Column.of(2, "customer_id", ColumnType.INT, false),
                    Column.of(3, "status", ColumnType.of(TypeKind.TINYINT), false),
                            Column.of(4, "amount", ColumnType.ofDecimal(10, 2), false),
                    Column.of(5, "revision", ColumnType.INT, false),
                            Column.of(6, "created_at", ColumnType.of(TypeKind.DATETIME, 0, 3), false),
                    Column.of(7, "reference", ColumnType.ofVarchar(24, COLLATION), false),
                            Column.of(8, "instructions", ColumnType.ofVarchar(255, COLLATION), true)),
            List.of(
                    new IndexDefinition(IndexDefinition.UNASSIGNED, IndexDefinition.PRIMARY_NAME, true, List.of(1)),
                    new IndexDefinition(IndexDefinition.UNASSIGNED, "by_customer", false, List.of(2, 6)),
                    new IndexDefinition(IndexDefinition.UNASSIGNED, "by_reference", true, List.of(7))),
            9,
            COLLATION,
            "");

    private final SplittableRandom random = new SplittableRandom();
    private final Store store;
    private final TableDefinition table;
    private final RowCodec codec;
    // By row id. A revision of 0 means that the row does not exist.
    private final int[] revisions;
    private final int[] customerIds;
    private int rowCount;
    private long logIndex = 1;

    ApplyBenchmark(Store store, int maxRowCount) {
        this.store = store;
        List<CatalogChange> changes = List.of(
                new CatalogChange.CreateDatabase(new DatabaseDefinition("shop", COLLATION)),
                new CatalogChange.CreateTable(ORDERS, 0));
        if (store.getAppliedIndex() == 0) {
            store.getApplier()
                    .apply(
                            logIndex,
                            GroupVersion.valueOf(System.getProperty("group.version", "V2"))
                                    .encodeEntry());
            store.getApplier().apply(++logIndex, new CatalogEntry(changes, List.of(), null).encode());
            store.getApplier().writeBatch();
        }
        table = store.getCatalog().getTable("shop", "orders");
        codec = new RowCodec(table);
        revisions = new int[maxRowCount];
        customerIds = new int[maxRowCount];
    }

    static void main(String[] arguments) throws IOException {
        int rowCount = Integer.parseInt(arguments[1]);
        int writeCount = Integer.parseInt(arguments[2]);
        try (Store store = Store.open(Path.of(arguments[0]), createStoreOptions())) {
            ApplyBenchmark benchmark = new ApplyBenchmark(store, rowCount + writeCount);
            benchmark.measureWrites("load", rowCount, 500, benchmark::createInsert);
            benchmark.measureWrites("mix", writeCount, Integer.parseInt(arguments[3]), benchmark::createMixedWrite);
            benchmark.measureReads();
        }
    }

    static StoreOptions createStoreOptions() {
        return StoreOptions.forMemory(Long.getLong("store.mib", 2048) << 20);
    }

    private void measureWrites(String phase, int writeCount, int batchSize, Supplier<byte[]> payloads)
            throws IOException {
        long backgroundNanos = -readThreadsCpuNanos("rocksdb");
        long applyNanos = 0;
        long longestBatchNanos = 0;
        for (int written = 0; written < writeCount; written += CHUNK_SIZE) {
            List<byte[]> chunk = Stream.generate(payloads)
                    .limit(Math.min(CHUNK_SIZE, writeCount - written))
                    .toList();
            applyNanos -= readThreadCpuNanos();
            for (int start = 0; start < chunk.size(); start += batchSize) {
                long startNanos = System.nanoTime();
                applyBatch(chunk.subList(start, Math.min(start + batchSize, chunk.size())));
                longestBatchNanos = Math.max(longestBatchNanos, System.nanoTime() - startNanos);
            }
            applyNanos += readThreadCpuNanos();
        }
        backgroundNanos += readThreadsCpuNanos("rocksdb");
        System.out.printf(
                "%s: apply_ns=%d background_ns=%d longest_batch_ms=%d%n",
                phase, applyNanos / writeCount, backgroundNanos / writeCount, longestBatchNanos / 1_000_000);
    }

    void applyBatch(List<byte[]> payloads) {
        payloads.forEach(payload -> store.getApplier().apply(++logIndex, payload));
        store.getApplier().writeBatch();
    }

    /** Returns the last customer of every row that was inserted, by row id. */
    int[] getCustomerIds() {
        return Arrays.copyOf(customerIds, rowCount);
    }

    private void measureReads() {
        KeyCodec primaryKeys = new KeyCodec(table, table.primaryKey());
        KeyCodec customerKeys = new KeyCodec(table, table.indexes().get(1));
        measureReads(
                "point",
                view -> view.get(table.primaryKey().keyspaceId(), primaryKeys.encodePrefix((long) chooseRow())));
        measureReads("range", view -> {
            byte[] prefix = customerKeys.encodePrefix((long) customerIds[chooseRow()]);
            try (Cursor cursor = view.openCursor(
                    table.indexes().get(1).keyspaceId(), prefix, KeyCodec.getPrefixEnd(prefix), false)) {
                while (cursor.next()) {
                    cursor.getKey();
                }
            }
        });
    }

    private void measureReads(String kind, Consumer<ReadView> read) {
        long startNanos = readThreadCpuNanos();
        for (int i = 0; i < READ_COUNT; i++) {
            try (ReadView view = store.openReadView()) {
                read.accept(view);
            }
        }
        System.out.printf("%s: read_ns=%d%n", kind, (readThreadCpuNanos() - startNanos) / READ_COUNT);
    }

    byte[] createInsert() {
        return createPayload(null, encodeRow(addRow()));
    }

    /** Returns the id of a new row, whose values depend only on that id and {@code maxRowCount}. */
    int addRow() {
        revisions[rowCount] = 1;
        customerIds[rowCount] = new SplittableRandom(-rowCount).nextInt(revisions.length / 10);
        return rowCount++;
    }

    byte[] createMixedWrite() {
        int percentile = random.nextInt(100);
        if (percentile < 15) {
            return createInsert();
        }
        int id = chooseRow();
        byte[] before = encodeRow(id);
        revisions[id] = percentile < 20 ? 0 : revisions[id] + 1;
        if (percentile >= 80) {
            customerIds[id] = random.nextInt(revisions.length / 10);
        }
        return createPayload(before, encodeRow(id));
    }

    private int chooseRow() {
        return chooseRow(random, rowCount);
    }

    /** Half of the ids are uniform; the others have a frequency inverse to their rank, and are scattered. */
    static int chooseRow(SplittableRandom random, int rowCount) {
        long rank = (long) Math.pow(rowCount, random.nextDouble());
        return random.nextBoolean()
                ? random.nextInt(rowCount)
                : (int) (rank * 2_654_435_761L % Integer.highestOneBit(rowCount));
    }

    /** Returns null for a deleted row. */
    byte[] encodeRow(int id) {
        if (revisions[id] == 0) {
            return null;
        }
        SplittableRandom values = new SplittableRandom(id);
        SplittableRandom indexedValues = new SplittableRandom(((long) customerIds[id] << Integer.SIZE) | id);
        return codec.encodeRow(new Object[] {
            (long) id,
            (long) customerIds[id],
            indexedValues.nextLong(8),
            BigDecimal.valueOf(values.nextLong(1_000_000) + revisions[id], 2),
            (long) revisions[id],
            START_TIME.plus(Duration.ofMillis(indexedValues.nextLong(1L << 37))),
            createText(values, 16),
            createText(values, values.nextInt(104, 205))
        });
    }

    private static Text createText(SplittableRandom values, int length) {
        byte[] bytes = new byte[length * 3 / 4];
        values.nextBytes(bytes);
        return Text.of(Base64.getEncoder().encodeToString(bytes));
    }

    private byte[] createPayload(byte[] before, byte[] after) {
        WriteEntryBuilder builder = new WriteEntryBuilder();
        builder.startTable(table.id(), 1, before == null ? rowCount : 0);
        builder.addRowChange(before, after);
        return builder.build(null);
    }

    static long readThreadCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    /** Returns the user and system time of the running threads whose names start with {@code namePrefix}. */
    static long readThreadsCpuNanos(String namePrefix) throws IOException {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.mapToLong(thread -> readCpuNanos(thread, namePrefix)).sum();
        }
    }

    private static long readCpuNanos(Path thread, String namePrefix) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith(namePrefix)
                    ? Long.parseLong(
                            Files.readString(thread.resolve("schedstat")).split(" ", 2)[0])
                    : 0;
        } catch (IOException threadHasEnded) {
            return 0;
        }
    }
}
