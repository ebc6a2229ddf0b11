package io.quorate.store.sst;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.base.RowMemory;
import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.platform.FileAccess;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceName;
import io.quorate.store.KeyspaceView;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import io.quorate.store.bulk.BulkReader;
import io.quorate.store.bulk.FileLinks;
import io.quorate.store.bulk.RangeInput;
import io.quorate.store.bulk.RangeSplitter;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.LiveEntryCursor;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.TableProperties;

/** Checks the reader and the writer against RocksDB, with the store's options. Keys and values are hexadecimal text. */
class TableFilesTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final KeyRange ALL_KEYS = new KeyRange(new byte[0], HEX.parseHex("ff".repeat(30)));

    @TempDir
    Path directory;

    private final TreeMap<String, String> expected = new TreeMap<>();
    private final List<ReadView> openViews = new ArrayList<>();
    private final Random random = new Random(0);
    private String keyPrefix = "";
    private Store store;
    private Keyspace keyspace;

    static IntStream generateSeeds() {
        return IntStream.range(0, 20);
    }

    @BeforeEach
    void openStore() {
        store = Store.open(directory.resolve("store"), StoreOptions.SMALL);
        keyspace =
                store.openKeyspaces(List.of(new KeyspaceName.Local(1, "test"))).getFirst();
    }

    @AfterEach
    void closeStore() {
        openViews.forEach(ReadView::close);
        store.close();
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void agreesWithRocksDbAfterFlushesIngestsAndCompactions(int seed) throws IOException, RocksDBException {
        random.setSeed(seed * 7919L);
        keyspace.getRocksDb().disableFileDeletions();
        for (int round = 0; round < 10; round++) {
            switch (random.nextInt(5)) {
                case 0 -> keyspace.getRocksDb().compactRange(keyspace.getHandle());
                case 1, 2 -> {
                    if (seed % 2 == 0) {
                        ingestWithoutIndexPartitions(generateChanges());
                    } else {
                        ingestChanges();
                    }
                }
                default -> flushSeveralVersions();
            }
            assertThat(readEntries(ALL_KEYS)).isEqualTo(List.copyOf(expected.entrySet()));
            List<String> bounds =
                    IntStream.range(0, 2).mapToObj(_ -> generateKey()).sorted().toList();
            assertThat(readEntries(new KeyRange(HEX.parseHex(bounds.getFirst()), HEX.parseHex(bounds.getLast()))))
                    .isEqualTo(List.copyOf(
                            expected.subMap(bounds.getFirst(), bounds.getLast()).entrySet()));
        }
        for (Map.Entry<String, String> entry : expected.entrySet()) {
            assertThat(keyspace.getRocksDb().get(keyspace.getHandle(), HEX.parseHex(entry.getKey())))
                    .isEqualTo(HEX.parseHex(entry.getValue()));
        }
    }

    @Test
    void agreesWithRocksDbOnKeysOfTheMaximumLength() throws IOException, RocksDBException {
        keyPrefix = "80".repeat(3072);
        agreesWithRocksDbAfterFlushesIngestsAndCompactions(1);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void readsEachSnapshotExactlyFromMemtablesAndFiles(int seed) throws IOException {
        random.setSeed(seed * 104_729L);
        List<List<Map.Entry<String, String>>> expectedByView = new ArrayList<>();
        try (BulkReader reader = new BulkReader(store, keyspace)) {
            for (int round = 0; round < 12; round++) {
                writeChangesAndOpenView();
                expectedByView.add(List.copyOf(new TreeMap<>(expected).entrySet()));
                if (random.nextBoolean()) {
                    reader.recordFlushedIndex(store.flush());
                }

                for (int viewNumber : List.of(round, random.nextInt(round + 1))) {
                    assertThat(readEntries(reader, openViews.get(viewNumber), KeyRange.ALL_KEYS))
                            .isEqualTo(expectedByView.get(viewNumber));
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void readsLargeValuesAmongSmallOnesFromSeveralLevels(int seed) throws IOException, RocksDBException {
        random.setSeed(seed);
        keyspace.getRocksDb().disableFileDeletions();
        for (int round = 0; round < 6; round++) {
            store.getApplier().runTask(batch -> {
                for (int count = 0; count < 6; count++) {
                    byte[] key = {1, (byte) random.nextInt(10)};
                    byte[] value = new byte[random.nextBoolean() ? 10 : LargeBlock.MIN_BYTES + random.nextInt(1000)];
                    value[random.nextInt(value.length)] = 1;
                    if (random.nextBoolean()) {
                        random.nextBytes(value);
                    }
                    batch.put(keyspace, key, value);
                    expected.put(HEX.formatHex(key), HEX.formatHex(value));
                }
                return true;
            });
            openViews.add(store.openReadView());
            if (round % 2 == 1) {
                store.flush();
            }
        }

        LongAccumulator reservedBytes = new LongAccumulator(Math::max, 0);
        try (RowMemory.Scope _ = RowMemory.openScope(reservedBytes::accumulate)) {
            assertThat(readEntries(ALL_KEYS).equals(List.copyOf(expected.entrySet())))
                    .isTrue();
            assertThat(readEntries(new KeyRange(HEX.parseHex("0103"), HEX.parseHex("0107")))
                            .equals(List.copyOf(expected.subMap("0103", "0107").entrySet())))
                    .isTrue();
        }
        assertThat(reservedBytes.get()).isGreaterThanOrEqualTo(LargeBlock.MIN_BYTES);
    }

    @Test
    void partitionsIndexesOfIngestedAndFlushedFiles() throws IOException, RocksDBException {
        assertThat(addFilesAndCountPartitions(true)).hasSize(2).allMatch(count -> count > 1);
    }

    @Test
    void readsLargeFileWithoutIndexPartitions() throws IOException, RocksDBException {
        assertThat(addFilesAndCountPartitions(false)).hasSize(2).containsOnlyOnce(0L);
    }

    @Test
    void refusesDamagedBlock() throws IOException, RocksDBException {
        ingestChanges();
        var file = keyspace.getRocksDb().getLiveFilesMetaData().getFirst();
        Path path = Path.of(file.path(), file.fileName());
        byte[] contents = Files.readAllBytes(path);
        contents[100] ^= 1;
        Files.write(path, contents);

        assertThatThrownBy(() -> readEntries(ALL_KEYS)).hasMessageContaining("checksum mismatch");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsCorrectlyOrRefusesAfterEveryBitFlipInTheFooter(boolean isIngested) throws IOException, RocksDBException {
        Path path = createFile(isIngested);
        long size = Files.size(path);
        for (long offset = size - SstFormat.FOOTER_BYTES; offset < size; offset++) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                flipBits(path, offset, 1 << bit);
                Throwable failure = catchThrowable(
                        () -> assertThat(readEntries(ALL_KEYS)).isEqualTo(List.copyOf(expected.entrySet())));
                // The footer of an ingested file has padding and no checksum.
                if (failure != null || !isIngested) {
                    assertThat(failure).as("offset=%d, bit=%d", offset, bit).isInstanceOf(TableFileException.class);
                }
                flipBits(path, offset, 1 << bit);
            }
        }
    }

    /** The distances are those of the magic number, the footer's handle and the meta index block. */
    @ParameterizedTest
    @CsvSource({"false, 1", "false, 37", "false, 60", "true, 1", "true, 52", "true, 60"})
    void marksStoreAsDamagedIfOnlyTheDirectReadSeesTheDamage(boolean isIngested, int distanceFromEnd)
            throws IOException, RocksDBException {
        Path path = createFile(isIngested);
        flipBits(path, Files.size(path) - distanceFromEnd, 0x40);

        try (BulkReader reader = new BulkReader(store, keyspace);
                ReadView view = store.openReadView()) {
            assertThatThrownBy(() -> readEntries(reader, view, ALL_KEYS)).isInstanceOf(StoreException.class);
        }
        assertThat(store.isDamaged()).isTrue();
    }

    @Test
    void marksStoreAsDamagedIfARangeSplitReadsADamagedBlock() throws IOException, RocksDBException {
        flipBits(createFile(false), 100, 1);

        try (ReadView view = store.openReadView()) {
            assertThatThrownBy(() -> RangeSplitter.splitKeyspace(KeyspaceView.of(view, keyspace), null, _ -> 1))
                    .hasMessageContaining("checksum mismatch");
        }
        assertThat(store.isDamaged()).isTrue();
    }

    @Test
    void hidesFileThatWasIngestedOverOlderEntriesAfterTheSnapshot() throws IOException, RocksDBException {
        createFile(false);
        List<Map.Entry<String, String>> expectedEntries = List.copyOf(new TreeMap<>(expected).entrySet());

        try (BulkReader reader = new BulkReader(store, keyspace)) {
            ingestChanges();

            assertThat(readEntries(reader, openViews.getFirst(), ALL_KEYS)).isEqualTo(expectedEntries);
        }
    }

    @Test
    void readsLinkedRangeAfterACompactionHasDeletedItsFile() throws IOException, RocksDBException {
        Path path = createFile(false);
        List<Map.Entry<String, String>> expectedEntries = List.copyOf(new TreeMap<>(expected).entrySet());

        try (BulkReader reader = new BulkReader(store, keyspace);
                FileLinks links = new FileLinks(directory.resolve("link"))) {
            RangeInput input = reader.linkRange(openViews.getFirst(), ALL_KEYS, links, Integer.MAX_VALUE);
            writeChangesAndOpenView();
            store.flush();
            keyspace.getRocksDb().compactRange(keyspace.getHandle());

            assertThat(keyspace.getRocksDb().getLiveFilesMetaData())
                    .noneMatch(file -> path.equals(Path.of(file.path(), file.fileName())));
            assertThat(readEntries(input, ALL_KEYS)).isEqualTo(expectedEntries);
        }
        assertThat(directory.toFile().list()).noneMatch(name -> name.startsWith("link"));
    }

    @Test
    void linksNoRangeWhoseChangesExceedTheLimit() throws IOException {
        try (BulkReader reader = new BulkReader(store, keyspace);
                FileLinks links = new FileLinks(directory.resolve("link"))) {
            writeChangesAndOpenView();

            assertThat(reader.linkRange(openViews.getLast(), ALL_KEYS, links, 10))
                    .isNull();
        }
    }

    @Test
    void acceptsSnapshotWhoseIngestedFilesHaveIndexesAtNearlyEqualOffsets() throws IOException, RocksDBException {
        for (int key = 0; key < 8; key++) {
            ingestChanges(Map.of("0" + key, "0123456789abcdef".substring(2 * key)));
        }
        Path checkpoint =
                store.createCheckpoint(directory.resolve("checkpoint")).directory();

        assertThat(store.prepareSnapshotWithBuilds(checkpoint).getDirectory()).isEqualTo(checkpoint);
    }

    @Test
    void refusesKeysOutOfOrder() throws IOException {
        try (SstWriter writer =
                new SstWriter(new Throttle(new Pacer(1)).startTask().createFile(directory.resolve("unordered.sst")))) {
            writer.addTombstone(new byte[] {-1}, 0, 1);
            assertThatThrownBy(() -> writer.addTombstone(new byte[] {1}, 0, 1))
                    .hasMessageContaining("not in key order");
        }
    }

    /** Returns the keyspace's only file. */
    private Path createFile(boolean isIngested) throws IOException, RocksDBException {
        if (isIngested) {
            ingestChanges();
            store.getApplier().writeBatch();
        } else {
            writeChangesAndOpenView();
            store.flush();
        }
        var file = keyspace.getRocksDb().getColumnFamilyMetaData(keyspace.getHandle()).levels().stream()
                .flatMap(level -> level.files().stream())
                .findFirst()
                .orElseThrow();
        return Path.of(file.path(), file.fileName());
    }

    private static void flipBits(Path path, long offset, int mask) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ mask);
        }
    }

    /** Ingests one large file and flushes another, checks that both readers find their keys, and describes all files. */
    private List<Long> addFilesAndCountPartitions(boolean partitionsIngestedFile) throws IOException, RocksDBException {
        RocksDB rocksDb = keyspace.getRocksDb();
        rocksDb.setOptions(
                keyspace.getHandle(),
                MutableColumnFamilyOptions.builder()
                        .setDisableAutoCompactions(true)
                        .build());
        IntStream.range(0, 3000)
                .forEach(number -> expected.put(
                        "%08x".formatted(number), "%08x".formatted(number).repeat(500)));
        if (partitionsIngestedFile) {
            ingestChanges(expected.headMap("00000600"));
        } else {
            ingestWithoutIndexPartitions(expected.headMap("00000600"));
        }
        store.getApplier().runTask(batch -> {
            expected.tailMap("00000600")
                    .forEach((key, value) -> batch.put(keyspace, HEX.parseHex(key), HEX.parseHex(value)));
            return true;
        });
        store.flush();
        for (Map.Entry<String, String> entry : expected.entrySet()) {
            assertThat(rocksDb.get(keyspace.getHandle(), HEX.parseHex(entry.getKey())))
                    .isEqualTo(HEX.parseHex(entry.getValue()));
        }
        assertThat(readEntries(new KeyRange(HEX.parseHex("00000123"), HEX.parseHex("00000a00"))))
                .isEqualTo(List.copyOf(expected.subMap("00000123", "00000a00").entrySet()));
        store.verifyFiles();
        assertThat(store.isDamaged()).isFalse();
        return rocksDb.getPropertiesOfAllTables(keyspace.getHandle()).values().stream()
                .map(TableProperties::getIndexPartitions)
                .toList();
    }

    private List<Map.Entry<String, String>> readEntries(KeyRange range) throws IOException {
        FlushedFiles files = new FlushedFiles(keyspace.getRocksDb(), keyspace.getHandle());
        return readEntries(new RangeInput(List.of(), files.selectFiles(range, Long.MAX_VALUE), Long.MAX_VALUE), range);
    }

    private List<Map.Entry<String, String>> readEntries(BulkReader reader, ReadView view, KeyRange range)
            throws IOException {
        try (FileLinks links = new FileLinks(directory.resolve("link"))) {
            try {
                RangeInput input;
                long treeVersion;
                // The reader returns null if a compaction ends during the call. Any other null fails the test.
                do {
                    treeVersion = keyspace.getTreeVersion();
                    input = reader.linkRange(view, range, links, Integer.MAX_VALUE);
                } while (input == null && keyspace.getTreeVersion() != treeVersion);
                return readEntries(input, range);
            } catch (IOException e) {
                reader.confirmDamage(e, links);
                throw e;
            }
        }
    }

    private List<Map.Entry<String, String>> readEntries(RangeInput input, KeyRange range) throws IOException {
        FileAccess access =
                FileAccess.selectDirectIfSupported(Path.of(keyspace.getRocksDb().getName(), "CURRENT"));
        try (EntryCursor cursor = new LiveEntryCursor(input.openCursors(range, access))) {
            return readEntries(cursor);
        }
    }

    private static List<Map.Entry<String, String>> readEntries(EntryCursor cursor) throws IOException {
        List<Map.Entry<String, String>> entries = new ArrayList<>();
        while (cursor.advance()) {
            entries.add(Map.entry(HEX.formatHex(cursor.copyKey()), HEX.formatHex(cursor.copyValue())));
        }
        return entries;
    }

    /** Open views make RocksDB keep superseded versions in its files. */
    private void flushSeveralVersions() {
        for (int version = 0; version < 3; version++) {
            writeChangesAndOpenView();
        }
        store.flush();
    }

    private void writeChangesAndOpenView() {
        store.getApplier().runTask(batch -> {
            generateChanges().forEach((key, value) -> {
                if (value == null) {
                    batch.delete(keyspace, HEX.parseHex(key));
                } else {
                    batch.put(keyspace, HEX.parseHex(key), HEX.parseHex(value));
                }
            });
            return true;
        });
        openViews.add(store.openReadView());
    }

    private void ingestChanges() throws IOException, RocksDBException {
        ingestChanges(generateChanges());
    }

    private void ingestChanges(Map<String, String> changes) throws IOException, RocksDBException {
        Path path = directory.resolve("changes.sst");
        try (SstWriter writer =
                new SstWriter(new Throttle(new Pacer(1)).startTask().createFile(path))) {
            for (Map.Entry<String, String> change : changes.entrySet()) {
                int keyLength = change.getKey().length() / 2;
                if (change.getValue() == null) {
                    writer.addTombstone(HEX.parseHex(change.getKey()), 0, keyLength);
                } else {
                    byte[] entry = HEX.parseHex(change.getKey() + change.getValue());
                    writer.addEntry(entry, 0, keyLength, keyLength, entry.length - keyLength);
                }
            }
            writer.finish();
        }
        ingestFile(path);
    }

    /** Ingests a file in the format of release 0.1.0, which a data directory or a backup can still hold. */
    private void ingestWithoutIndexPartitions(Map<String, String> changes) throws RocksDBException {
        Path path = directory.resolve("changes.sst");
        try (EnvOptions environment = new EnvOptions();
                Options options = new Options()
                        .setCompressionType(CompressionType.LZ4_COMPRESSION)
                        .setTableFormatConfig(new BlockBasedTableConfig()
                                .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
                SstFileWriter writer = new SstFileWriter(environment, options)) {
            writer.open(path.toString());
            for (Map.Entry<String, String> change : changes.entrySet()) {
                if (change.getValue() == null) {
                    writer.delete(HEX.parseHex(change.getKey()));
                } else {
                    writer.put(HEX.parseHex(change.getKey()), HEX.parseHex(change.getValue()));
                }
            }
            writer.finish();
        }
        ingestFile(path);
    }

    private void ingestFile(Path path) throws RocksDBException {
        try (IngestExternalFileOptions options = new IngestExternalFileOptions()) {
            keyspace.getRocksDb().ingestExternalFile(keyspace.getHandle(), List.of(path.toString()), options);
        }
    }

    /** Returns new values, or null for deletions, and applies them to {@code expected}. */
    private Map<String, String> generateChanges() {
        Map<String, String> changes = new TreeMap<>();
        for (int i = 0; i < 500; i++) {
            changes.put(generateKey(), random.nextInt(4) == 0 ? null : generateValue());
        }
        changes.forEach((key, value) -> expected.compute(key, (_, _) -> value));
        return changes;
    }

    /** Keys repeat, share long prefixes, and can be prefixes of each other or resemble a key trailer. */
    private String generateKey() {
        StringBuilder key = new StringBuilder(keyPrefix + "80".repeat(random.nextInt(3) * 9));
        for (int remaining = 1 + random.nextInt(5); remaining > 0; remaining--) {
            key.append(List.of("00", "01", "7f", "ff").get(random.nextInt(4)));
        }
        return key.toString();
    }

    private String generateValue() {
        byte[] value = new byte[random.nextInt(1000) == 0 ? 100_000 : random.nextInt(4) * 50];
        if (random.nextBoolean()) {
            random.nextBytes(value);
        }
        return HEX.formatHex(value);
    }
}
