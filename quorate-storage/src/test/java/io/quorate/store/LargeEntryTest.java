package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.platform.Directories;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Text;
import io.quorate.store.payload.StoreException;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

/** One entry that updates every row, and that a capture hook expands to several times the size of the memtables. */
class LargeEntryTest {
    private static final int ROW_COUNT = 20_000;
    private static final int CAPTURED_BYTES_PER_ROW = 3000;
    private static final List<KeyspaceName> DELTA = List.of(new KeyspaceName.Local(1, "delta"));

    @TempDir
    Path directory;

    private StoreFixture fixture;
    private int maxBatchBytes;

    @BeforeEach
    void insertRows() {
        fixture = new StoreFixture(directory.resolve("store"));
        fixture.applyPayload(buildEntry(false));
        Keyspace delta = fixture.getStore().openKeyspaces(DELTA).getFirst();
        fixture.getStore().getApplier().setCaptureHook(fixture.getTable().id(), (batch, key, _, _) -> {
            batch.put(delta, key, new byte[CAPTURED_BYTES_PER_ROW]);
            maxBatchBytes = Math.max(maxBatchBytes, batch.getSizeBytes());
        });
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @Test
    void appliesInBoundedPartsAndDeletesTheRedoFile() {
        fixture.applyPayload(buildEntry(true));

        assertThat(maxBatchBytes).isLessThan(5 << 20);
        assertThat(fixture.getStore().getApplier().getPartCount()).isGreaterThan(20);
        assertUpdated(fixture.getStore());
        Polling.waitUntil(
                "the redo file is deleted",
                () -> listRedoFiles(directory.resolve("store")).isEmpty());
        fixture.crashAndReopen();
        assertUpdated(fixture.getStore());
    }

    @Test
    void showsReadersAndCheckpointsAllOfTheEntryOrNothing() {
        byte[] entry = buildEntry(true);
        try (ReadView oldView = fixture.getStore().openReadView()) {
            assertThat(readCategories(oldView)).containsExactly(0L);
            CompletableFuture<?> apply = CompletableFuture.runAsync(() -> fixture.applyPayload(entry));
            for (int round = 0; !apply.isDone(); round++) {
                try (ReadView view = fixture.getStore().openReadView()) {
                    assertThat(readCategories(view)).containsExactly(view.getAppliedIndex() - 2);
                }
                StoreCheckpoint checkpoint =
                        fixture.getStore().createCheckpoint(directory.resolve("checkpoint-" + round));
                assertThat(checkpoint.readMetadata(SpilledBatch.REDO_FILE_KEY)).isNull();
            }
            apply.join();
            assertUpdated(fixture.getStore());
            assertThat(readCategories(oldView)).containsExactly(0L);
        }
    }

    @Test
    void completesAPartlyFlushedEntryAtTheNextStart() throws Exception {
        Path image = copyStoreDuringEntry();

        try (Store store = Store.open(image, StoreOptions.SMALL)) {
            assertUpdated(store);
        }
        assertThat(listRedoFiles(image)).isEmpty();
    }

    @Test
    void reportsADamagedRedoFileAsDamage() throws Exception {
        Path image = copyStoreDuringEntry();
        Path file = listRedoFiles(image).getFirst();
        byte[] content = Files.readAllBytes(file);
        content[content.length - 1] ^= 1;
        Files.write(file, content);

        assertThatThrownBy(() -> Store.open(image, StoreOptions.SMALL))
                .isInstanceOfSatisfying(
                        StoreException.class,
                        failure -> assertThat(failure.isDamage()).isTrue());
    }

    /** Returns a crash image whose table files hold some parts of the entry, by undoing the last manifest records. */
    private Path copyStoreDuringEntry() throws Exception {
        RocksDB rocksDb = fixture.getStore().getGeneration().database().getRocksDb();
        fixture.getStore().getMaintenance().close();
        rocksDb.disableFileDeletions();
        fixture.applyPayload(buildEntry(true));
        rocksDb.pauseBackgroundWork();
        Path image = directory.resolve("image");
        Directories.copyRecursively(directory.resolve("store"), image);
        rocksDb.continueBackgroundWork();

        StoreCheckpoint files = new StoreCheckpoint(image.resolve("generation-1"));
        Path manifest = files.directory()
                .resolve(Files.readString(files.directory().resolve("CURRENT")).strip());
        try (FileChannel channel = FileChannel.open(manifest, StandardOpenOption.WRITE)) {
            // A redo record of the last part would complete the entry without the file, so one more flush is undone.
            while (files.readAppliedIndex() > 2 || holdsAppliedIndex(files.readMetadata(BatchWriter.REDO_KEY))) {
                channel.truncate(channel.size() - 100);
            }
        }
        assertThat(files.readMetadata(SpilledBatch.REDO_FILE_KEY)).isNotNull();
        return image;
    }

    private static boolean holdsAppliedIndex(byte[] batch) {
        return batch != null && new String(batch, StandardCharsets.ISO_8859_1).contains(Database.APPLIED_INDEX_KEY);
    }

    private byte[] buildEntry(boolean isUpdate) {
        RowCodec codec = new RowCodec(fixture.getTable());
        WriteEntryBuilder entry = fixture.startWrite(0);
        for (long id = 0; id < ROW_COUNT; id++) {
            byte[] inserted = codec.encodeRow(new Object[] {id, 0L, Text.of("")});
            byte[] updated = codec.encodeRow(new Object[] {id, 1L, Text.of("")});
            entry.addRowChange(isUpdate ? inserted : null, isUpdate ? updated : inserted);
        }
        return entry.build(null);
    }

    private static void assertUpdated(Store store) {
        try (ReadView view = store.openReadView();
                Cursor delta = view.openCursor(store.openKeyspaces(DELTA).getFirst(), null, null, false)) {
            assertThat(view.getAppliedIndex()).isEqualTo(3);
            assertThat(StoreFixture.readRows(view)).hasSize(ROW_COUNT);
            assertThat(readCategories(view)).containsExactly(1L);
            int capturedCount = 0;
            while (delta.next()) {
                capturedCount++;
            }
            assertThat(capturedCount).isEqualTo(ROW_COUNT);
        }
    }

    /** Reads every row both by a scan and through the row cache. */
    private static Set<Object> readCategories(ReadView view) {
        TableDefinition table = view.getCatalog().getTable("shop", "items");
        RowCodec codec = new RowCodec(table);
        Set<Object> categories = new HashSet<>();
        try (Cursor rows = view.openCursor(table.primaryKey().keyspaceId(), null, null, false)) {
            while (rows.next()) {
                categories.add(codec.decodeRow(rows.getValue())[1]);
                categories.add(codec.decodeRow(view.get(table.primaryKey().keyspaceId(), rows.getKey()))[1]);
            }
        }
        return categories;
    }

    private static List<Path> listRedoFiles(Path storeDirectory) throws IOException {
        return Directories.listChildren(storeDirectory.resolve("generation-1")).stream()
                .filter(path -> path.getFileName().toString().startsWith(RedoFile.NAME_PREFIX))
                .toList();
    }
}
