package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Text;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/** The reference model of a table {@code t(id, code, category, note)} of millions of rows, in four bytes a row. */
final class ScaleTable {
    // The ids of the columns.
    static final int ID = 0;
    static final int CODE = 1;
    private static final int CATEGORY = 2;
    private static final int NOTE = 3;

    private static final int DELETED = 0;
    private static final int CHANGES_PER_ENTRY = 100;

    private final Random random = new Random(1);
    private final RowCodec codec = new RowCodec(createTable());
    /** By id, the number from which the values of the row derive. */
    private int[] versions = new int[1024];

    private int idCount;
    private int lastVersion;

    static TableDefinition createTable() {
        return new TableDefinition(
                0,
                TestNode.DATABASE,
                "t",
                List.of(
                        Column.of(ID, "id", ColumnType.INT, false),
                        Column.of(CODE, "code", ColumnType.INT, false),
                        Column.of(CATEGORY, "category", ColumnType.INT, false),
                        Column.of(NOTE, "note", ColumnType.ofVarchar(40, Collation.UTF8MB4_BIN), false)),
                List.of(
                        createPrimaryKey(IndexDefinition.UNASSIGNED, ID),
                        createCategoryIndex(IndexDefinition.UNASSIGNED)),
                4,
                Collation.UTF8MB4_BIN,
                "");
    }

    static IndexDefinition createPrimaryKey(long keyspaceId, int columnId) {
        return new IndexDefinition(keyspaceId, IndexDefinition.PRIMARY_NAME, true, List.of(columnId));
    }

    static IndexDefinition createCategoryIndex(long keyspaceId) {
        return new IndexDefinition(keyspaceId, "by_category", false, List.of(CATEGORY));
    }

    void insertRows(int count, RandomWriter writer) {
        writeChanges(count, writer, () -> replaceRow(allocateId(), ++lastVersion, writer));
    }

    /** Of the changes 15% are inserts, 5% deletions, and the others replace every value but the id. */
    void changeRows(int count, RandomWriter writer) {
        writeChanges(count, writer, () -> {
            int choice = random.nextInt(20);
            replaceRow(choice < 3 ? allocateId() : chooseExistingId(), choice == 3 ? DELETED : ++lastVersion, writer);
        });
    }

    /** Asserts that every index of {@code layout} holds exactly the entries of the rows. */
    void assertStoreHasRows(Store store, TableDefinition layout) {
        for (IndexDefinition index : layout.indexes()) {
            KeyCodec keyCodec = new KeyCodec(layout, index);
            List<Map.Entry<byte[], Integer>> expectedIdsByKey = IntStream.range(0, idCount)
                    .filter(id -> versions[id] != DELETED)
                    .mapToObj(id -> Map.entry(keyCodec.encodeKey(createValues(id)), id))
                    .sorted(Map.Entry.comparingByKey(Arrays::compareUnsigned))
                    .toList();
            try (ReadView view = store.openReadView();
                    Cursor cursor = view.openCursor(index.keyspaceId(), null, null, false)) {
                for (Map.Entry<byte[], Integer> expected : expectedIdsByKey) {
                    if (!cursor.next()
                            || !Arrays.equals(cursor.getKey(), expected.getKey())
                            || !Arrays.equals(
                                    cursor.getValue(),
                                    index.isPrimary() ? encodeRow(expected.getValue()) : new byte[0])) {
                        fail("index %s differs at the entry of id=%d", index.name(), expected.getValue());
                    }
                }
                assertThat(cursor.next())
                        .as("index %s has further entries", index.name())
                        .isFalse();
            }
        }
    }

    private static void writeChanges(int count, RandomWriter writer, Runnable change) {
        for (int number = 1; number <= count; number++) {
            change.run();
            if (number % CHANGES_PER_ENTRY == 0 || number == count) {
                writer.commitChanges();
            }
        }
    }

    private int allocateId() {
        if (idCount == versions.length) {
            versions = Arrays.copyOf(versions, 2 * idCount);
        }
        return idCount++;
    }

    private int chooseExistingId() {
        int id = random.nextInt(idCount);
        return versions[id] == DELETED ? chooseExistingId() : id;
    }

    private void replaceRow(int id, int version, RandomWriter writer) {
        byte[] before = encodeRow(id);
        versions[id] = version;
        writer.addChange(before, encodeRow(id));
    }

    private byte[] encodeRow(int id) {
        return versions[id] == DELETED ? null : codec.encodeRow(createValues(id));
    }

    /** Multiplying by an odd number gives distinct codes in no order. */
    private Object[] createValues(int id) {
        SplittableRandom values = new SplittableRandom(versions[id]);
        return new Object[] {
            (long) id,
            (long) (int) (versions[id] * 0x9E3779B1L),
            values.nextLong(1000),
            Text.of(new UUID(values.nextLong(), values.nextLong()).toString())
        };
    }
}
