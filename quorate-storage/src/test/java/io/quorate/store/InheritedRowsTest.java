package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteWriter;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.codec.RowConverter;
import io.quorate.schema.value.Text;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Rewrites a table whose first two columns are both unique, so that either can be its primary key. */
class InheritedRowsTest {
    private static final int ROW_COUNT = 200;

    private final Map<Long, Object[]> rows = new HashMap<>();
    private final List<ReadView> views = new ArrayList<>();
    private StoreFixture fixture;
    private Store store;
    private Applier applier;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
        store = fixture.getStore();
        applier = store.getApplier();
    }

    @AfterEach
    void closeStore() {
        views.forEach(ReadView::close);
        fixture.close();
    }

    @Test
    void answersFromTheOldLayoutWithoutReadingAFile() {
        LongStream.range(0, ROW_COUNT).forEach(id -> writeRow(id, "label"));
        applier.writeBatch();
        TableDefinition target = buildTarget(1);
        cutOver(target);
        store.flush();

        try (ReadView view = store.openReadView()) {
            for (long id = 0; id < ROW_COUNT; id++) {
                RowLookup lookup = view.startLookup(target.primaryKey().keyspaceId(), encodeKey(target, id), null);
                assertThat(lookup.getState()).isEqualTo(Lookup.State.COMPLETE);
                assertThat(new RowCodec(target).decodeRow(lookup.getRow()))
                        .containsExactly(id, getCategory(id), Text.of("label"), null);
            }
        }
    }

    static LongStream generateSeeds() {
        return LongStream.range(0, 8);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void returnsTheStoredRowInEveryView(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        for (int migration = 0; migration < 4; migration++) {
            runRandomSteps(random, 600);
            applier.writeBatch();
            TableDefinition target = buildTarget(random.nextInt(3) == 0 ? 2 : 1);
            runRandomSteps(random, 100);
            // The batch of the cut-over has writes before and after it.
            writeRandomRows(random);
            applier.replaceTable(target, 0);
            applier.setCaptureHook(target.id(), null);
            rows.replaceAll((_, row) ->
                    Stream.concat(Stream.of(row), Stream.of((Object) null)).toArray());
            writeRandomRows(random);
            applier.writeBatch();
        }
        runRandomSteps(random, 600);
    }

    private void runRandomSteps(Random random, int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            if (random.nextInt(30) == 0 || views.isEmpty()) {
                writeRandomRows(random);
                applier.writeBatch();
                views.add(store.openReadView());
            }
            if (views.size() > 8) {
                views.remove(random.nextInt(views.size())).close();
            }
            checkRow(views.get(random.nextInt(views.size())), random.nextInt(ROW_COUNT), random.nextBoolean());
        }
    }

    /** Reads the row in each layout that {@code view} has, a ready shadow table included. */
    private void checkRow(ReadView view, long id, boolean usesLookup) {
        for (TableDefinition table : List.of(view.getCatalog().getTable("shop", "items"), fixture.getTable())) {
            if (view.canRead(table)) {
                long keyspaceId = table.primaryKey().keyspaceId();
                byte[] key = encodeKey(table, id);
                RowLookup lookup = usesLookup ? view.startLookup(keyspaceId, key, null) : null;
                assertThat(
                                lookup != null && lookup.getState() == Lookup.State.COMPLETE
                                        ? lookup.getRow()
                                        : view.get(keyspaceId, key))
                        .as("row %d at index %d", id, view.getAppliedIndex())
                        .isEqualTo(view.getStored(keyspaceId, key));
            }
        }
    }

    private void writeRandomRows(Random random) {
        for (int i = 0; i < 10; i++) {
            writeRow(random.nextInt(ROW_COUNT), random.nextInt(4) == 0 ? null : "label" + random.nextInt());
        }
    }

    /** Adds the write to the open batch. A null {@code label} deletes the row. */
    private void writeRow(long id, String label) {
        Object[] row = label == null ? null : createRow(fixture.getTable(), id, label);
        Object[] previous = row == null ? rows.remove(id) : rows.put(id, row);
        if (row != null || previous != null) {
            RowCodec codec = new RowCodec(fixture.getTable());
            WriteEntryBuilder entry = fixture.startWrite(0);
            entry.addRowChange(
                    previous == null ? null : codec.encodeRow(previous), row == null ? null : codec.encodeRow(row));
            assertThat(applier.apply(applier.getCurrentIndex(), entry.build(null)))
                    .isEqualTo(ApplyResult.APPLIED);
        }
    }

    /** Copies the table to a layout with one more column, and installs a hook that keeps it current. */
    private TableDefinition buildTarget(int keyColumnId) {
        TableDefinition source = fixture.getTable();
        Column added = Column.of(source.nextColumnId(), "added" + source.nextColumnId(), ColumnType.INT, true);
        TableDefinition target = source.withColumns(Stream.concat(source.columns().stream(), Stream.of(added))
                        .toList())
                .withIndexes(List.of(new IndexDefinition(
                        IndexDefinition.UNASSIGNED, IndexDefinition.PRIMARY_NAME, true, List.of(keyColumnId))))
                .assignKeyspaceIds(applier::allocateKeyspaceId);
        ShadowHook hook = new ShadowHook(
                new LayoutConversion(
                        source, target, () -> new RowConverter(source, target, ZoneOffset.UTC, ConversionVersion.V3)),
                store.openKeyspaces(List.of(
                                new KeyspaceName.Index(target.primaryKey().keyspaceId())))
                        .getFirst());
        RowCodec codec = new RowCodec(source);
        rows.values().forEach(row -> hook.captureChange(applier.getBatch(), new byte[0], null, codec.encodeRow(row)));
        applier.setCaptureHook(source.id(), hook);
        applier.skipEntry(applier.getCurrentIndex());
        applier.writeBatch();
        return target;
    }

    private void cutOver(TableDefinition target) {
        applier.skipEntry(applier.getCurrentIndex());
        applier.replaceTable(target, 0);
        applier.setCaptureHook(target.id(), null);
        applier.writeBatch();
    }

    private record ShadowHook(LayoutConversion conversion, Keyspace shadow) implements CaptureHook {
        @Override
        public void captureChange(Batch batch, byte[] primaryKey, byte[] before, byte[] after) {
            byte[] image = after == null ? before : after;
            byte[] key = encodeKey(conversion.target(), (Long) new RowCodec(conversion.source()).decodeRow(image)[0]);
            if (after == null) {
                batch.delete(shadow, key);
            } else {
                ByteWriter row = new ByteWriter();
                conversion.converters().get().convertRow(after, 0, after.length, row);
                batch.put(shadow, key, row.toByteArray());
            }
        }

        @Override
        public TableDefinition getCompleteTarget() {
            return conversion.target();
        }

        @Override
        public LayoutConversion findCheapConversion() {
            return conversion;
        }
    }

    private static Object[] createRow(TableDefinition table, long id, String label) {
        Object[] row = new Object[table.columns().size()];
        row[0] = id;
        row[1] = getCategory(id);
        row[2] = Text.of(label);
        return row;
    }

    /** Each category is the id of another row. */
    private static long getCategory(long id) {
        return (id + 1) % ROW_COUNT;
    }

    private static byte[] encodeKey(TableDefinition table, long id) {
        return new KeyCodec(table, table.primaryKey()).encodeKey(createRow(table, id, ""));
    }
}
