package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Text;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** A store with an in-memory log and the table {@code shop.items (id PRIMARY KEY, category KEY, label)}. */
public final class StoreFixture implements AutoCloseable {
    public static final TableDefinition ITEMS = new TableDefinition(
            0,
            "shop",
            "items",
            List.of(
                    Column.of(1, "id", ColumnType.BIGINT, false),
                    Column.of(2, "category", ColumnType.INT, false),
                    Column.of(3, "label", ColumnType.ofVarchar(255, Collation.UTF8MB4_BIN), false)),
            List.of(
                    new IndexDefinition(IndexDefinition.UNASSIGNED, IndexDefinition.PRIMARY_NAME, true, List.of(1)),
                    new IndexDefinition(IndexDefinition.UNASSIGNED, "by_category", false, List.of(2))),
            4,
            Collation.UTF8MB4_BIN,
            "");

    private final Path directory;
    private final List<byte[]> log = new ArrayList<>();
    private Store store;

    public StoreFixture(Path directory) {
        this(directory, ITEMS);
    }

    StoreFixture(Path directory, TableDefinition items) {
        this.directory = directory;
        store = Store.open(directory, StoreOptions.SMALL);
        changeCatalog(
                new CatalogChange.CreateDatabase(new DatabaseDefinition("shop", Collation.UTF8MB4_BIN)),
                new CatalogChange.CreateTable(items, 0));
    }

    public Store getStore() {
        return store;
    }

    public TableDefinition getTable() {
        return store.getApplier().getCatalog().getTable("shop", "items");
    }

    public ApplyResult applyPayload(byte[] payload) {
        ApplyResult result = store.getApplier().apply(store.getAppliedIndex() + 1, payload);
        store.getApplier().writeBatch();
        if (!(result instanceof ApplyResult.Blocked)) {
            log.add(payload);
        }
        return result;
    }

    public ApplyResult changeCatalog(CatalogChange... changes) {
        List<Long> tableIds = store.getCatalog().listTables().stream()
                .map(TableDefinition::id)
                .toList();
        return applyPayload(new CatalogEntry(List.of(changes), tableIds, null).encode());
    }

    public byte[] encodeRow(long id, long category, String label) {
        return new RowCodec(getTable()).encodeRow(new Object[] {id, category, Text.of(label)});
    }

    public WriteEntryBuilder startWrite(long nextAutoIncrement) {
        WriteEntryBuilder builder = new WriteEntryBuilder();
        builder.startTable(
                getTable().id(),
                store.getApplier().getCatalog().getLayoutVersion(getTable().id()),
                nextAutoIncrement);
        return builder;
    }

    public void changeRow(byte[] before, byte[] after) {
        WriteEntryBuilder builder = startWrite(0);
        builder.addRowChange(before, after);
        assertThat(applyPayload(builder.build(null))).isEqualTo(ApplyResult.APPLIED);
    }

    /** Loses everything that is not flushed. */
    public void crashAndReopen() {
        store.close();
        reopenStore();
    }

    void reopenStore() {
        store = Store.open(directory, StoreOptions.SMALL);
    }

    public void replayLog() {
        for (long index = store.getAppliedIndex() + 1; index <= log.size(); index++) {
            store.getApplier().apply(index, log.get((int) index - 1));
        }
        store.getApplier().writeBatch();
    }

    public List<String> readRows() {
        try (ReadView view = store.openReadView()) {
            return readRows(view);
        }
    }

    /** Returns the rows as text, after checking that every index has exactly their entries. */
    public static List<String> readRows(ReadView view) {
        TableDefinition table = view.getCatalog().getTable("shop", "items");
        List<Object[]> rows = scanIndex(view, table.primaryKey(), Cursor::getValue).stream()
                .map(new RowCodec(table)::decodeRow)
                .toList();
        for (IndexDefinition index : table.indexes()) {
            List<byte[]> expectedKeys = rows.stream()
                    .map(new KeyCodec(table, index)::encodeKey)
                    .sorted(Arrays::compareUnsigned)
                    .toList();
            assertThat(scanIndex(view, index, Cursor::getKey).toArray()).isEqualTo(expectedKeys.toArray());
        }
        return rows.stream().map(Arrays::toString).toList();
    }

    private static List<byte[]> scanIndex(ReadView view, IndexDefinition index, Function<Cursor, byte[]> reader) {
        List<byte[]> entries = new ArrayList<>();
        try (Cursor cursor = view.openCursor(index.keyspaceId(), null, null, false)) {
            while (cursor.next()) {
                entries.add(reader.apply(cursor));
            }
        }
        return entries;
    }

    /** Returns the keyspaces that are neither in the catalog nor spare. */
    public List<KeyspaceName> listUnreferencedKeyspaces() {
        return store.getGeneration().listUnreferencedKeyspaces().stream()
                .map(Keyspace::getName)
                .toList();
    }

    public static void assertRejected(ApplyResult result, ErrorCode expectedCode) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        ApplyResult.Rejected.class,
                        rejected -> assertThat(rejected.error().getCode()).isEqualTo(expectedCode));
    }

    @Override
    public void close() {
        store.close();
    }
}
