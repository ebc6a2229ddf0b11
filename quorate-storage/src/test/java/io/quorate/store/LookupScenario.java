package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.platform.BlockReader;
import io.quorate.schema.Collation;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.store.bulk.FileIngester;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.sst.SstWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * A store with small files, random writes of arbitrary keys to the two keyspaces of a table, and random lookups with the
 * results of RocksDB's own reads. Keyspace 0 uses the row cache, and keyspace 1 does not.
 */
final class LookupScenario implements AutoCloseable {
    static final int KEY_COUNT = 20_000;
    private static final int HOT_KEY_COUNT = 12;

    /** A lookup, and what RocksDB returned when it started. */
    record Check(String query, Lookup lookup, List<String> expected, Supplier<List<String>> actual) {
        /** Returns whether the lookup has a result. */
        boolean verifyResult() {
            assertThat(lookup.getCompletion()).as(query).isCompleted();
            if (lookup.getState() != Lookup.State.NEEDS_BLOCKING_READ) {
                assertThat(actual.get()).as(query).isEqualTo(expected);
            }
            return lookup.getState() == Lookup.State.COMPLETE;
        }
    }

    final Store store;
    private final Path directory;
    private final SplittableRandom random;
    /** A long prefix gives small files several index partitions. */
    private final int keyPrefixBytes;

    private int fileCount;

    LookupScenario(Path directory, long seed, int keyPrefixBytes, long lookupCacheBytes, long writeBufferBytes) {
        this.directory = directory;
        this.keyPrefixBytes = keyPrefixBytes;
        random = new SplittableRandom(seed);
        store = Store.open(
                directory.resolve("store"),
                new StoreOptions(
                        256 << 10, 16 << 20, writeBufferBytes, 2, 1 << 20, 384 << 10, 1 << 20, 0, lookupCacheBytes));
        changeCatalog(
                new CatalogChange.CreateDatabase(new DatabaseDefinition("shop", Collation.UTF8MB4_BIN)),
                new CatalogChange.CreateTable(StoreFixture.ITEMS, 0));
    }

    void changeCatalog(CatalogChange... changes) {
        List<Long> tableIds = store.getCatalog().listTables().stream()
                .map(TableDefinition::id)
                .toList();
        byte[] entry = new CatalogEntry(List.of(changes), tableIds, null).encode();
        assertThat(store.getApplier().apply(store.getAppliedIndex() + 1, entry)).isEqualTo(ApplyResult.APPLIED);
        store.getApplier().writeBatch();
    }

    static long getKeyspaceId(ReadView view, int indexNumber) {
        return view.getCatalog()
                .getTable("shop", "items")
                .indexes()
                .get(indexNumber)
                .keyspaceId();
    }

    Keyspace getKeyspace(int indexNumber) {
        try (ReadView view = store.openReadView()) {
            return view.getKeyspace(getKeyspaceId(view, indexNumber));
        }
    }

    /** Keys are in the order of their numbers. Of three neighbors, each is a prefix of the next, which adds zeros. */
    byte[] encodeKey(int keyNumber) {
        int zeroCount = keyNumber % 3 * (keyNumber % 3);
        return ByteBuffer.allocate(keyPrefixBytes + Integer.BYTES + zeroCount)
                .putInt(keyPrefixBytes, keyNumber / 3 * 5)
                .array();
    }

    /** Writes one batch, which {@code advancesIndex} unless it stands for a task of a build. */
    void writeBatch(int writeCount, boolean advancesIndex) {
        Batch batch = store.getApplier().getBatch();
        List<Keyspace> keyspaces = List.of(getKeyspace(0), getKeyspace(1));
        for (int i = 0; i < writeCount; i++) {
            int indexNumber = random.nextInt(2);
            int keyNumber = chooseKey(random);
            if (random.nextInt(4) == 0) {
                batch.delete(keyspaces.get(indexNumber), encodeKey(keyNumber));
            } else {
                batch.put(keyspaces.get(indexNumber), encodeKey(keyNumber), createValue(indexNumber, keyNumber));
            }
        }
        if (advancesIndex) {
            store.getApplier().skipEntry(store.getAppliedIndex() + 1);
        }
        store.getApplier().writeBatch();
    }

    /** The versions of a hot key fill several blocks. Half of the values compress. */
    private byte[] createValue(int indexNumber, int keyNumber) {
        if (indexNumber == 1 && random.nextInt(8) > 0) {
            return new byte[0];
        }
        byte[] value = new byte[1 + random.nextInt(keyNumber % (KEY_COUNT / HOT_KEY_COUNT) == 0 ? 3000 : 60)];
        random.nextBytes(value);
        Arrays.fill(value, Math.min(value.length, random.nextBoolean() ? 4 : value.length), value.length, (byte) 7);
        return value;
    }

    private static int chooseKey(SplittableRandom random) {
        return random.nextInt(5) == 0
                ? random.nextInt(HOT_KEY_COUNT) * (KEY_COUNT / HOT_KEY_COUNT)
                : random.nextInt(KEY_COUNT);
    }

    /** Ingests a file of a build over keyspace 1, whose memtable must be empty. */
    void ingestFile() throws IOException {
        Path path = directory.resolve(fileCount++ + ".sst");
        int first = random.nextInt(KEY_COUNT);
        int end = Math.min(KEY_COUNT, first + 1 + random.nextInt(KEY_COUNT));
        try (SstWriter writer =
                new SstWriter(new Throttle(new Pacer(1)).startTask().createFile(path))) {
            for (int keyNumber = first; keyNumber < end; keyNumber += 1 + random.nextInt(3)) {
                byte[] key = encodeKey(keyNumber);
                byte[] value = createValue(1, keyNumber);
                byte[] entry = ByteBuffer.allocate(key.length + value.length)
                        .put(key)
                        .put(value)
                        .array();
                if (random.nextInt(3) == 0) {
                    writer.addTombstone(key, 0, key.length);
                } else {
                    writer.addEntry(entry, 0, key.length, key.length, value.length);
                }
            }
            writer.finish();
        }
        FileIngester.ingestFiles(getKeyspace(1), List.of(path));
    }

    /** Thread-safe. */
    Check startRandomCheck(ReadView view, SplittableRandom random, BlockReader reader) {
        int indexNumber = random.nextInt(2);
        int keyNumber = chooseKey(random);
        if (random.nextInt(3) > 0) {
            return startRowCheck(view, indexNumber, keyNumber, reader);
        }
        int width = random.nextInt(random.nextBoolean() ? 6 : 600);
        int first = Math.max(0, keyNumber - random.nextInt(width + 1));
        return startRangeCheck(
                view,
                indexNumber,
                random.nextInt(20) == 0 ? null : encodeKey(first),
                random.nextInt(20) == 0 ? null : encodeKey(first + width),
                random.nextBoolean(),
                1 + random.nextInt(random.nextInt(4) == 0 ? 400 : 10),
                reader);
    }

    Check startRowCheck(ReadView view, int indexNumber, int keyNumber, BlockReader reader) {
        long keyspaceId = getKeyspaceId(view, indexNumber);
        byte[] key = encodeKey(keyNumber);
        RowLookup lookup = view.startLookup(keyspaceId, key, reader);
        return new Check(
                "key %d of index %d at %d".formatted(keyNumber, indexNumber, view.getAppliedIndex()),
                lookup,
                List.of(formatEntry(key, view.getStored(keyspaceId, key))),
                () -> List.of(formatEntry(key, lookup.getRow())));
    }

    private Check startRangeCheck(
            ReadView view,
            int indexNumber,
            byte[] start,
            byte[] end,
            boolean descending,
            int maxEntryCount,
            BlockReader reader) {
        long keyspaceId = getKeyspaceId(view, indexNumber);
        RangeLookup lookup = view.startScan(keyspaceId, start, end, descending, maxEntryCount, reader);
        List<String> expected = new ArrayList<>();
        try (Cursor cursor = view.openCursor(keyspaceId, start, end, descending)) {
            while (expected.size() < maxEntryCount && cursor.next()) {
                expected.add(formatEntry(cursor.getKey(), cursor.getValue()));
            }
        }
        return new Check(
                "%d entries from %s to %s, descending=%b, of index %d at %d"
                        .formatted(
                                maxEntryCount,
                                formatKey(start),
                                formatKey(end),
                                descending,
                                indexNumber,
                                view.getAppliedIndex()),
                lookup,
                expected,
                () -> lookup.getEntries().stream()
                        .map(entry -> formatEntry(entry.getKey(), entry.getValue()))
                        .toList());
    }

    private String formatEntry(byte[] key, byte[] value) {
        return formatKey(key) + "=" + (value == null ? "absent" : value.length + "/" + Arrays.hashCode(value));
    }

    private String formatKey(byte[] key) {
        return key == null ? "unbounded" : HexFormat.of().formatHex(key, keyPrefixBytes, key.length);
    }

    @Override
    public void close() {
        store.close();
    }
}
