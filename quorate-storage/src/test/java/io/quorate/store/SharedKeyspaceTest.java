package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.Collation;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Text;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

/** {@code shop.items} lies in the shared column family, between two tables that have rows with the same keys. */
class SharedKeyspaceTest {
    private static final int TABLE_COUNT = 200;

    @TempDir
    Path directory;

    private StoreFixture fixture;

    @BeforeEach
    void createTables() {
        fixture = new StoreFixture(directory.resolve("store"));
        fixture.applyPayload(GroupVersion.V2.encodeEntry());
        IntStream.range(0, TABLE_COUNT).forEach(this::createFilledTable);
        fixture.changeCatalog(new CatalogChange.TruncateTable(fixture.getTable().id()));
        createFilledTable(TABLE_COUNT);
        assertThat(getRows().isShared()).isTrue();
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @Test
    void flushesABoundedNumberOfFiles() {
        fixture.getStore().flush();

        assertThat(getRows().getRocksDb().getLiveFilesMetaData().stream()
                        .map(file -> new String(file.columnFamilyName(), UTF_8))
                        .distinct())
                .hasSizeLessThan(100);
    }

    @Test
    void sharesNothingBeforeGroupVersion2() {
        fixture.close();
        fixture = new StoreFixture(directory.resolve("old"));
        IntStream.range(0, KeyspaceRegistry.MAX_COLUMN_FAMILY_COUNT / 2 + 1).forEach(this::createFilledTable);

        assertThat(fixture.getStore().getGeneration().database().getKeyspaces().listKeyspaces())
                .noneMatch(Keyspace::isShared);
    }

    /** The store crashes once, at step {@code crashStep} of the moves. */
    @ParameterizedTest
    @CsvSource({"0, false", "2, true", "3, true", "4, true", "4, false"})
    void movesExcessColumnFamiliesDuringWrites(int crashStep, boolean flushesBeforeCrash) {
        fixture.close();
        fixture = new StoreFixture(directory.resolve("old"));
        IntStream.range(0, KeyspaceRegistry.MAX_COLUMN_FAMILY_COUNT / 2 + 2).forEach(this::createFilledTable);
        int rowCount = 15_000;
        insertRows(fixture.getTable(), rowCount, "own");
        fixture.applyPayload(GroupVersion.V2.encodeEntry());

        int stepCount = 0;
        for (IndexDefinition index : fixture.getTable().indexes()) {
            for (KeyspaceMove move = createMove(index); move != null; ) {
                boolean continues = move.runStep();
                fixture.getStore().getApplier().writeBatch();
                fixture.changeRow(
                        fixture.encodeRow(stepCount, 0, "own"), fixture.encodeRow(-1 - stepCount, -1, "moved"));
                if (++stepCount == crashStep) {
                    move.abandonCopy();
                    crashAndReplay(flushesBeforeCrash);
                    fixture.changeRow(fixture.encodeRow(100, 0, "own"), fixture.encodeRow(rowCount, 1, "own"));
                }
                move = continues && stepCount != crashStep ? move : createMove(index);
            }
        }
        assertThat(stepCount).isGreaterThanOrEqualTo(crashStep);
        crashAndReplay(true);
        Store store = fixture.getStore();
        new KeyspaceMover(store, new ApplyExecutor() {
                    @Override
                    public <T> CompletableFuture<T> submit(Function<Batch, T> task) {
                        return CompletableFuture.completedFuture(
                                store.getApplier().runTask(task));
                    }
                })
                .runRound();
        crashAndReplay(false);

        assertThat(fixture.getStore().getGeneration().database().getKeyspaces().listColumnFamilies())
                .hasSize(KeyspaceRegistry.MAX_COLUMN_FAMILY_COUNT + 1);
        assertThat(fixture.readRows())
                .hasSize(rowCount)
                .filteredOn(row -> row.contains("moved"))
                .hasSize(stepCount);
    }

    /** Returns null if the index is shared. */
    private KeyspaceMove createMove(IndexDefinition index) {
        Store store = fixture.getStore();
        Keyspace keyspace = store.openKeyspaces(List.of(new KeyspaceName.Index(index.keyspaceId())))
                .getFirst();
        return keyspace.isShared()
                ? null
                : new KeyspaceMove(
                        store, store.getGeneration(), fixture.getTable().id(), keyspace);
    }

    private void crashAndReplay(boolean flushes) {
        if (flushes) {
            fixture.getStore().flush();
        }
        fixture.crashAndReopen();
        fixture.replayLog();
    }

    @Test
    void readsOnlyItsOwnKeys() throws IOException {
        assertThat(fixture.readRows()).isEmpty();
        insertRows(fixture.getTable(), 3, "own");
        fixture.changeRow(fixture.encodeRow(0, 0, "own"), null);

        assertThat(fixture.readRows()).hasSize(2).allMatch(row -> row.contains("own"));
        assertThat(getRows().estimateKeyCount()).isEqualTo(2);
        try (ReadView view = fixture.getStore().openReadView();
                Cursor descending = view.openCursor(getRows(), null, null, true);
                EntryCursor bulk = KeyspaceView.of(view, getRows()).openCursor(KeyRange.ALL_KEYS)) {
            for (long id : List.of(2L, 1L)) {
                assertThat(descending.next() && bulk.advance()).isTrue();
                assertThat(view.get(getRows(), descending.getKey())).isEqualTo(fixture.encodeRow(id, 0, "own"));
                assertThat(view.get(getRows(), bulk.copyKey()))
                        .isEqualTo(fixture.encodeRow(3 - id, 0, "own"))
                        .isEqualTo(bulk.copyValue());
            }
            assertThat(descending.next() || bulk.advance()).isFalse();
        }
    }

    @Test
    void survivesACrashAndASnapshot() {
        insertRows(fixture.getTable(), 3, "own");
        List<String> expectedRows = fixture.readRows();

        fixture.crashAndReopen();
        fixture.getStore().getApplier().dropUnclaimedKeyspaces(_ -> false);
        fixture.replayLog();
        Path checkpoint = fixture.getStore()
                .createCheckpoint(directory.resolve("checkpoint"))
                .directory();

        try (Store target = Store.open(directory.resolve("target"), StoreOptions.SMALL)) {
            target.getApplier().installSnapshot(target.prepareSnapshot(checkpoint));
            try (ReadView view = target.openReadView()) {
                assertThat(StoreFixture.readRows(view)).hasSize(3).isEqualTo(expectedRows);
            }
        }
    }

    /** Without the read, the view closes during the compaction that the drop starts. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void dropKeepsOpenViewsAndThenFreesTheSpace(boolean readsView) throws RocksDBException {
        int rowCount = 100_000;
        insertRows(fixture.getTable(), rowCount, "");
        fixture.getStore().flush();
        assertThat(getRows().estimateKeyCount()).isBetween(rowCount / 2L, rowCount * 2L);
        getRows().getRocksDb().compactRange(getRows().getHandle());

        try (ReadView view = fixture.getStore().openReadView()) {
            fixture.changeCatalog(
                    new CatalogChange.TruncateTable(fixture.getTable().id()));
            Polling.waitUntil(
                    "the keyspaces are dropped",
                    () -> fixture.listUnreferencedKeyspaces().isEmpty());
            fixture.getStore().flush();
            if (readsView) {
                assertThat(StoreFixture.readRows(view)).hasSize(rowCount);
            }
        }

        assertThat(fixture.readRows()).isEmpty();
        Keyspace shared = fixture.getStore()
                .openKeyspaces(List.of(new KeyspaceName.Shared()))
                .getFirst();
        Polling.waitUntil(
                "only the files at its two ends remain",
                () -> shared.getFileBytes() < 3 * StoreOptions.SMALL.fileBytes());
        try (ReadView view = fixture.getStore().openReadView()) {
            assertThat(view.getCatalog().listTables().stream()
                            .mapToLong(
                                    table -> view.getKeyspace(table.primaryKey().keyspaceId())
                                            .estimateKeyCount())
                            .sum())
                    .isEqualTo(3L * (TABLE_COUNT + 1));
        }
    }

    private Keyspace getRows() {
        return fixture.getStore()
                .openKeyspaces(KeyspaceSet.listNames(List.of(fixture.getTable())))
                .getFirst();
    }

    private void createFilledTable(int number) {
        TableDefinition items = StoreFixture.ITEMS;
        String name = "other_" + number;
        fixture.changeCatalog(new CatalogChange.CreateTable(
                new TableDefinition(0, "shop", name, items.columns(), items.indexes(), 4, Collation.UTF8MB4_BIN, ""),
                0));
        insertRows(fixture.getStore().getCatalog().getTable("shop", name), 3, "other");
    }

    /** An empty {@code label} selects long random ones. */
    private void insertRows(TableDefinition table, int rowCount, String label) {
        Random random = new Random(1);
        WriteEntryBuilder entry = new WriteEntryBuilder();
        entry.startTable(table.id(), fixture.getStore().getCatalog().getLayoutVersion(table.id()), 0);
        RowCodec codec = new RowCodec(table);
        for (long id = 0; id < rowCount; id++) {
            entry.addRowChange(null, codec.encodeRow(new Object[] {
                id, 0L, Text.of(label.isEmpty() ? new BigInteger(1250, random).toString(36) : label)
            }));
        }
        assertThat(fixture.applyPayload(entry.build(null))).isEqualTo(ApplyResult.APPLIED);
    }
}
