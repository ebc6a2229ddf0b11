package io.quorate.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ByteWriter;
import io.quorate.base.SqlException;
import io.quorate.schema.codec.KeyPart;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.codec.RowConverter;
import io.quorate.schema.codec.ValueCodec;
import io.quorate.schema.value.ColumnConversion;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Checks each guarantee of the change classification against value-by-value conversion. */
class TableChangeTest {
    @Property(tries = 20_000)
    void classifiesColumnChangesConservatively(@ForAll Random random) {
        RandomSchemas schemas = new RandomSchemas(random);
        Column source = Column.of(0, "c", schemas.generateType(), false);
        Column target = source.withType(
                random.nextBoolean() ? schemas.generateType() : schemas.generateSimilarType(source.type()));
        ColumnChange change = new ColumnChange(source, target);
        Map<String, String> targetKeysBySourceKey = new TreeMap<>();
        for (int i = 0; i < 12; i++) {
            Object value = schemas.generateValue(source.type());
            Object converted = convertOrNull(value, source, target);
            if (change.keepsFields() || (change.hasSameEncoding() && converted != null)) {
                assertThat(encodeField(target, converted)).as("%s", change).isEqualTo(encodeField(source, value));
            }
            if (change.cannotFail()) {
                assertThat(converted).as("%s", change).isNotNull();
                assertThat(change.mayLoseInformation(ZoneOffset.UTC))
                        .as("%s", change)
                        .isFalse();
            }
            if (converted != null) {
                targetKeysBySourceKey.put(encodeKey(source, value), encodeKey(target, converted));
                if (change.isReversible()) {
                    assertThat(convertOrNull(converted, target, source))
                            .as("%s", change)
                            .isEqualTo(value);
                }
            }
        }
        List<String> targetKeys = List.copyOf(targetKeysBySourceKey.values());
        switch (change.getKeyEffect()) {
            case SAME_BYTES ->
                assertThat(targetKeys).as("%s", change).containsExactlyElementsOf(targetKeysBySourceKey.keySet());
            case ORDER_PRESERVED ->
                assertThat(targetKeys).as("%s", change).isSorted().doesNotHaveDuplicates();
            case DISTINCT -> assertThat(targetKeys).as("%s", change).doesNotHaveDuplicates();
            case MAY_COLLIDE -> {}
        }
    }

    /** A lossless conversion keeps every digit and character, whatever its type adds around them. */
    @Property(tries = 20_000, seed = "1")
    void classifiesOnlyInjectiveConversionsAsLossless(@ForAll Random random) {
        RandomSchemas schemas = new RandomSchemas(random);
        Column source = Column.of(0, "c", schemas.generateType(), false);
        Column target = source.withType(schemas.generateType());
        ColumnChange change = new ColumnChange(source, target);
        if (change.isReversible() || change.mayLoseInformation(ZoneOffset.UTC)) {
            return;
        }
        Column sourceText = source.withType(ColumnType.ofVarchar(200, Collation.DEFAULT));
        for (int i = 0; i < 12; i++) {
            Object value = schemas.generateValue(source.type());
            Object converted = convertOrNull(value, source, target);
            if (converted != null) {
                assertThat(extractDigits(convertOrNull(converted, target, sourceText)))
                        .as("%s", change)
                        .isEqualTo(extractDigits(convertOrNull(value, source, sourceText)));
            }
        }
    }

    private static String extractDigits(@Nullable Object text) {
        return String.valueOf(text).replaceAll("e.*|\\D", "").replaceAll("^0+|0+$", "");
    }

    @Property(tries = 5_000)
    void keepsRowValuesThroughSuccessiveChanges(@ForAll Random random) {
        RandomSchemas schemas = new RandomSchemas(random);
        TableDefinition table = schemas.generateTable();
        Object[] expectedRow = schemas.generateRow(table);
        byte[] storedRow = new RowCodec(table).encodeRow(expectedRow);
        for (int i = 0; i < 8; i++) {
            TableChange change = new TableChange(table, changeColumn(table, schemas, random));
            byte[] sourceRow = storedRow;
            try {
                expectedRow = convertValues(expectedRow, change);
            } catch (SqlException expectedError) {
                assertThat(change.convertsEveryRow()).as("%s", change).isFalse();
                assertThatThrownBy(() -> convertRow(sourceRow, change)).hasMessage(expectedError.getMessage());
                continue;
            }
            if (change.requiresRewrite() || random.nextInt(4) == 0) {
                storedRow = convertRow(sourceRow, change);
            }
            table = change.target();
            assertThat(new RowCodec(table).decodeRow(storedRow))
                    .as("%s", change)
                    .isEqualTo(expectedRow);
        }
    }

    @Test
    void buildsOnlyIndexesWithoutValidEntries() {
        TableDefinition base = new RandomSchemas(new Random(1)).generateTable();
        IndexDefinition existing = new IndexDefinition(2, "existing", false, List.of(2));
        TableDefinition source = base.withIndexes(List.of(base.primaryKey(), existing));
        IndexDefinition unique = new IndexDefinition(2, "existing", true, List.of(2));
        TableChange change = new TableChange(
                source, source.withIndexes(List.of(base.primaryKey(), unique, existing.withName("renamed"))));

        assertThat(change.planTarget(false).indexes())
                .extracting(IndexDefinition::keyspaceId)
                .containsExactly(1L, IndexDefinition.UNASSIGNED, 2L);
        assertThat(change.planTarget(true).indexes())
                .extracting(IndexDefinition::keyspaceId)
                .containsOnly(IndexDefinition.UNASSIGNED);
    }

    @Test
    void retiresColumnIdWhenAddedColumnIsReverted() {
        TableDefinition source = new RandomSchemas(new Random(1)).generateTable();
        Column added = Column.of(source.nextColumnId(), "added", ColumnType.INT, true);
        TableDefinition target = source.withColumns(
                Stream.concat(source.columns().stream(), Stream.of(added)).toList());
        TableChange change = new TableChange(source, target);

        assertThat(change.findDataLoss()).isEmpty();
        assertThat(change.planInverse().columns()).isEqualTo(source.columns());
        assertThat(change.planInverse().nextColumnId()).isGreaterThan(added.id());
        assertThat(new TableChange(target, source).findDataLoss()).contains("column 'added' was dropped");
    }

    private static TableDefinition changeColumn(TableDefinition table, RandomSchemas schemas, Random random) {
        List<Column> columns = new ArrayList<>(table.columns());
        int position = random.nextInt(columns.size());
        Column column = columns.get(position);
        Column added = Column.of(
                table.nextColumnId(), "c" + table.nextColumnId(), schemas.generateType(), random.nextBoolean());
        switch (random.nextInt(4)) {
            case 0 -> columns.add(position, added.withInitialValue(schemas.generateValue(added)));
            case 1 -> columns.removeIf(candidate -> candidate.equals(column) && candidate.id() > 2);
            default -> {
                Column changed = column.withType(schemas.generateSimilarType(column.type()))
                        .withNullable(random.nextBoolean());
                columns.set(position, new ColumnChange(column, changed).inheritInitialValue());
            }
        }
        return table.withColumns(columns);
    }

    private static Object[] convertValues(Object[] row, TableChange change) {
        return change.target().columns().stream()
                .map(column -> {
                    int position = change.source().findColumnPositionById(column.id());
                    return position < 0
                            ? column.initialValue()
                            : ColumnConversion.convertValue(
                                    row[position],
                                    change.source().columns().get(position).type(),
                                    column,
                                    ZoneOffset.UTC,
                                    ConversionVersion.LATEST);
                })
                .toArray();
    }

    private static byte[] convertRow(byte[] row, TableChange change) {
        ByteWriter output = new ByteWriter();
        new RowConverter(change.source(), change.target(), ZoneOffset.UTC, ConversionVersion.LATEST)
                .convertRow(row, 0, row.length, output);
        return output.toByteArray();
    }

    private static @Nullable Object convertOrNull(Object value, Column source, Column target) {
        try {
            return ColumnConversion.convertValue(
                    value, source.type(), target, ZoneOffset.UTC, ConversionVersion.LATEST);
        } catch (SqlException e) {
            return null;
        }
    }

    private static byte[] encodeField(Column column, Object value) {
        ByteWriter output = new ByteWriter();
        ValueCodec.writeValue(column.type(), value, output);
        return output.toByteArray();
    }

    private static String encodeKey(Column column, Object value) {
        return HexFormat.of()
                .formatHex(new KeyPart(column.type(), IndexPart.of(column.id()), false).extendKey(new byte[0], value));
    }
}
