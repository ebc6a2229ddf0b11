package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.Collation;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.store.catalog.CatalogChange;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BinlogIndexTest {
    @TempDir
    Path directory;

    private static <T> T readIndex(Store store, Function<BinlogIndex, T> reader) {
        try (ReadView view = store.openReadView()) {
            return reader.apply(view.getHistory().getBinlogIndex());
        }
    }

    private static List<Long> listFirstIndexes(Store store) {
        return readIndex(
                store,
                index -> LongStream.rangeClosed(1, index.getLastFileNumber())
                        .mapToObj(number -> index.findFile(number).firstIndex())
                        .toList());
    }

    /** Each entry is a little more than a quarter of a file. */
    private static void writeLargeRows(StoreFixture fixture, int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            fixture.changeRow(
                    null,
                    fixture.encodeRow(
                            fixture.getStore().getAppliedIndex(), 1, "x".repeat((int) BinlogIndex.FILE_BYTES / 4)));
        }
    }

    @Test
    void endsAFileAtItsSizeAlsoAcrossARestartAndStartsOneAtAControlEntry() {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            writeLargeRows(fixture, 1);
            assertThat(listFirstIndexes(fixture.getStore())).isEmpty();
            fixture.applyPayload(GroupVersion.V4.encodeEntry());
            writeLargeRows(fixture, 2);
            fixture.getStore().flush();
            writeLargeRows(fixture, 1);
            fixture.crashAndReopen();
            fixture.replayLog();
            writeLargeRows(fixture, 1);
            Applier applier = fixture.getStore().getApplier();
            applier.skipEntry(8);
            applier.skipEntry(9);
            applier.writeBatch();

            assertThat(listFirstIndexes(fixture.getStore())).containsExactly(3L, 8L, 9L);
        }
    }

    @Test
    void coversAllEntriesOfANewGroupAndKeepsTheNewestFiles() {
        try (Store store = Store.open(directory, StoreOptions.SMALL)) {
            Applier applier = store.getApplier();
            applier.skipEntry(1);
            applier.apply(2, GroupVersion.V4.encodeEntry());
            applier.writeBatch();
            assertThat(listFirstIndexes(store)).containsExactly(1L);

            LongStream.range(0, BinlogIndex.MAX_FILE_COUNT + 1).forEach(count -> applier.skipEntry(3 + count));
            applier.writeBatch();

            assertThat(store.listMetadata(BinlogIndex.FILE_PREFIX)).hasSize(BinlogIndex.MAX_FILE_COUNT);
            BinlogFile oldest = readIndex(store, index -> index.findFirstFile(_ -> true));
            BinlogFile found = readIndex(store, index -> index.findFileBefore(file -> file.firstIndex() > 1000));
            assertThat(oldest).isEqualTo(new BinlogFile(3, 4, 0));
            assertThat(found).isEqualTo(new BinlogFile(999, 1000, 0));
        }
    }

    @Test
    void countsTheStatementsOfAnEntryThatCreatesSeveralTables() {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            fixture.applyPayload(GroupVersion.V4.encodeEntry());
            fixture.changeCatalog(
                    new CatalogChange.CreateDatabase(new DatabaseDefinition("copy", Collation.DEFAULT)),
                    new CatalogChange.CreateTable(StoreFixture.ITEMS.withName("copy", "a"), 0),
                    new CatalogChange.CreateTable(StoreFixture.ITEMS.withName("copy", "b"), 0));
            fixture.changeCatalog(new CatalogChange.DropDatabase("copy"));

            Map<Long, Integer> counts = readIndex(fixture.getStore(), BinlogIndex::listStatementCounts);
            assertThat(counts).isEqualTo(Map.of(3L, 3));
        }
    }
}
