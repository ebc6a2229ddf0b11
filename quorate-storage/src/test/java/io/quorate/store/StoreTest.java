package io.quorate.store;

import static io.quorate.store.StoreFixture.ITEMS;
import static io.quorate.store.StoreFixture.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ErrorCode;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowCodec;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.SessionResult;
import io.quorate.store.payload.StoreException;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreTest {
    @TempDir
    Path directory;

    private StoreFixture fixture;

    @BeforeEach
    void openStore() {
        fixture = new StoreFixture(directory.resolve("store"));
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void recoversExactlyTheStateAtItsAppliedIndex(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<Long, byte[]> model = new TreeMap<>();
        Map<Long, List<String>> expectedRowsByIndex = new HashMap<>(Map.of(1L, List.of()));
        RowCodec codec = new RowCodec(fixture.getTable());
        long flushedIndex = fixture.getStore().flush();
        for (int step = 1; step <= 600; step++) {
            changeRandomRow(model, random);
            expectedRowsByIndex.put(
                    fixture.getStore().getAppliedIndex(),
                    model.values().stream()
                            .map(codec::decodeRow)
                            .map(Arrays::toString)
                            .toList());
            if (random.nextInt(100) == 0) {
                flushedIndex = fixture.getStore().flush();
            }
            if (step % 150 == 0) {
                assertThat(fixture.getStore().getFlushedIndex()).isEqualTo(flushedIndex);
                fixture.crashAndReopen();
                assertThat(fixture.getStore().getAppliedIndex()).isEqualTo(flushedIndex);
                assertThat(fixture.readRows()).isEqualTo(expectedRowsByIndex.get(flushedIndex));
                fixture.replayLog();
                assertThat(fixture.readRows()).isEqualTo(expectedRowsByIndex.get(step + 1L));
            }
        }
    }

    private void changeRandomRow(Map<Long, byte[]> model, SplittableRandom random) {
        long id = random.nextLong(40);
        byte[] before = model.remove(id);
        long movedId = random.nextLong(40);
        long newId = model.containsKey(movedId) ? id : movedId;
        byte[] after = null;
        if (before == null || random.nextInt(4) > 0) {
            after = fixture.encodeRow(newId, random.nextInt(3), "a".repeat(random.nextInt(4)));
            model.put(newId, after);
        }
        fixture.changeRow(before, after);
    }

    @Test
    void readsEachViewsOwnVersionOfRowByPrimaryKey() {
        SplittableRandom random = new SplittableRandom(1);
        IndexDefinition primaryKey = fixture.getTable().primaryKey();
        KeyCodec codec = new KeyCodec(fixture.getTable(), primaryKey);
        Map<Long, byte[]> model = new TreeMap<>();
        SequencedMap<ReadView, Map<Long, byte[]>> expectedRowsByView = new LinkedHashMap<>();
        for (int step = 0; step < 500; step++) {
            changeRandomRow(model, random);
            expectedRowsByView.put(fixture.getStore().openReadView(), Map.copyOf(model));
            expectedRowsByView.forEach((view, expectedRows) -> {
                for (long id = 0; id < 40; id++) {
                    assertThat(view.get(primaryKey.keyspaceId(), codec.encodePrefix(id)))
                            .isEqualTo(expectedRows.get(id));
                }
            });
            if (expectedRowsByView.size() > 4) {
                expectedRowsByView.pollFirstEntry().getKey().close();
            }
        }
        expectedRowsByView.keySet().forEach(ReadView::close);
    }

    @Test
    void keepsDroppedTableReadableInOpenView() {
        fixture.changeRow(null, fixture.encodeRow(1, 5, "a"));
        try (ReadView view = fixture.getStore().openReadView()) {
            fixture.changeCatalog(
                    new CatalogChange.TruncateTable(fixture.getTable().id()));
            Polling.waitUntil(
                    "the old keyspaces are dropped",
                    () -> fixture.listUnreferencedKeyspaces().isEmpty());

            assertThat(StoreFixture.readRows(view)).containsExactly("[1, 5, a]");
            assertThat(view.canRead(fixture.getTable())).isFalse();
        }
        fixture.crashAndReopen();
        assertThat(fixture.getStore().getAppliedIndex()).isEqualTo(3);
        assertThat(fixture.readRows()).isEmpty();
    }

    @Test
    void rejectsWriteForSupersededLayout() {
        WriteEntryBuilder write = fixture.startWrite(9);
        write.addRowChange(null, fixture.encodeRow(1, 5, "a"));
        long tableId = fixture.getTable().id();
        fixture.changeCatalog(
                new CatalogChange.RenameTable(tableId, "shop", "other"),
                new CatalogChange.RenameTable(tableId, "shop", "items"));

        assertRejected(fixture.applyPayload(write.build(new SessionResult(7, 1, 1, 0))), ErrorCode.DEADLOCK);
        assertThat(fixture.readRows()).isEmpty();
        assertThat(fixture.getStore().findSessionResult(7)).isNull();
        assertThat(fixture.getStore().getNextAutoIncrement(tableId)).isEqualTo(1);
    }

    @Test
    void appliesAllCatalogChangesOfAnEntryOrNone() {
        ApplyResult result = fixture.changeCatalog(
                new CatalogChange.CreateTable(ITEMS.withName("shop", "second"), 0),
                new CatalogChange.CreateTable(ITEMS, 0));

        assertRejected(result, ErrorCode.TABLE_EXISTS);
        assertThat(fixture.getStore().getCatalog().findTable("shop", "second")).isNull();
        assertThat(fixture.getStore().getCatalog().getSchemaVersion()).isEqualTo(1);
    }

    @Test
    void rejectsDropOfTableWhoseWritesAreNotHeld() {
        CatalogEntry entry = new CatalogEntry(List.of(new CatalogChange.DropDatabase("shop")), List.of(), null);

        assertRejected(fixture.applyPayload(entry.encode()), ErrorCode.DEADLOCK);
    }

    @Test
    void neverLowersUnsignedAutoIncrementCounter() {
        fixture.applyPayload(fixture.startWrite(Long.MIN_VALUE).build(null));
        fixture.applyPayload(fixture.startWrite(10).build(null));
        fixture.getStore().flush();
        fixture.crashAndReopen();

        assertThat(fixture.getStore().getNextAutoIncrement(fixture.getTable().id()))
                .isEqualTo(Long.MIN_VALUE);
    }

    @Test
    void expiresLeastRecentlyCommittingSessionAfterRestart() {
        for (long sessionId = SessionResults.MAX_SESSION_COUNT; sessionId > 0; sessionId--) {
            commitInSession(sessionId, 1);
        }
        commitInSession(SessionResults.MAX_SESSION_COUNT, 2);
        fixture.getStore().flush();
        fixture.crashAndReopen();
        assertThat(fixture.getStore().getExpiredSessionIndex()).isZero();

        commitInSession(-1, 1);

        assertThat(fixture.getStore().findSessionResult(SessionResults.MAX_SESSION_COUNT - 1))
                .isNull();
        assertThat(fixture.getStore().getExpiredSessionIndex()).isEqualTo(3);
        assertThat(fixture.getStore().findSessionResult(SessionResults.MAX_SESSION_COUNT))
                .isEqualTo(new SessionResult(SessionResults.MAX_SESSION_COUNT, 2, 3, 4));
    }

    private void commitInSession(long sessionId, long sequence) {
        fixture.applyPayload(fixture.startWrite(0).build(new SessionResult(sessionId, sequence, 3, 4)));
    }

    @ParameterizedTest
    @CsvSource({
        "2,4,false,'[2, 3]'",
        "2,4,true,'[3, 2]'",
        ",3,true,'[2, 1]'",
        "4,,true,'[5, 4]'",
        "4,2,false,[]",
        "7,9,true,[]"
    })
    void scansRangeWithInclusiveStartAndExclusiveEnd(Long start, Long end, boolean descending, String expectedIds) {
        LongStream.rangeClosed(1, 5).forEach(id -> fixture.changeRow(null, fixture.encodeRow(id, 0, "")));
        TableDefinition table = fixture.getTable();
        KeyCodec keys = new KeyCodec(table, table.primaryKey());
        List<Object> ids = new ArrayList<>();
        try (ReadView view = fixture.getStore().openReadView();
                Cursor cursor = view.openCursor(
                        table.primaryKey().keyspaceId(),
                        start == null ? null : keys.encodePrefix(start),
                        end == null ? null : keys.encodePrefix(end),
                        descending)) {
            while (cursor.next()) {
                ids.add(new RowCodec(table).decodeRow(cursor.getValue())[0]);
            }
        }
        assertThat(ids).hasToString(expectedIds);
    }

    @Test
    void raisesGroupVersionOnlyThroughLogEntry() {
        assertThat(fixture.getStore().getGroupVersion()).isEqualTo(GroupVersion.V1);
        fixture.applyPayload(GroupVersion.V2.encodeEntry());
        fixture.applyPayload(GroupVersion.V1.encodeEntry());
        fixture.getStore().getApplier().writeBatch();
        fixture.getStore().flush();
        fixture.crashAndReopen();

        assertThat(fixture.getStore().getGroupVersion()).isEqualTo(GroupVersion.V2);
    }

    @Test
    void refusesNewerFormats() {
        assertThatThrownBy(() -> fixture.applyPayload(new byte[] {4, 1})).hasMessageContaining("log entry payload");

        fixture.getStore().getApplier().getBatch().putMetadata("format-version", new byte[] {
            (byte) (GroupVersion.LATEST.getNumber() + 1)
        });
        fixture.getStore().getApplier().writeBatch();
        fixture.getStore().flush();
        assertThatThrownBy(fixture::crashAndReopen).hasMessageContainingAll("store", "version");
    }

    @Test
    void refusesToOpenTableFilesWithoutManifestPointer() throws IOException {
        fixture.getStore().flush();
        fixture.close();
        Files.delete(directory.resolve("store/generation-1/CURRENT"));

        assertThatThrownBy(fixture::crashAndReopen)
                .isInstanceOf(StoreException.class)
                .hasMessageContaining("no file CURRENT");
    }
}
