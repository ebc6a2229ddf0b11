package io.quorate.schema.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteWriter;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.IndexPart;
import io.quorate.schema.RandomSchemas;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.CollationKeys;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class KeyCodecTest {
    @Property(tries = 20_000)
    void ordersKeysAsTheirValues(@ForAll Random random) {
        RandomSchemas schemas = new RandomSchemas(random);
        Column column = Column.of(0, "c", schemas.generateIndexableType(), true);
        Object left = schemas.generateValue(column);
        Object right = schemas.generateValue(column);
        KeyPart part = new KeyPart(column.type(), new IndexPart(0, 0, random.nextBoolean()), false);
        byte[] leftKey = part.extendKey(new byte[0], part.isDescending() ? right : left);
        byte[] rightKey = part.extendKey(new byte[0], part.isDescending() ? left : right);
        int expectedOrder = Comparator.nullsFirst((a, b) -> compareValues(column.type(), a, b))
                .compare(left, right);

        assertThat(Integer.signum(Arrays.compareUnsigned(leftKey, rightKey)))
                .as("%s, %s", left, right)
                .isEqualTo(Integer.signum(expectedOrder));
        if (expectedOrder < 0) {
            assertThat(Arrays.compareUnsigned(KeyCodec.getPrefixEnd(leftKey), rightKey))
                    .isNegative();
        }
        assertThat(Arrays.compareUnsigned(leftKey, KeyCodec.getPrefixEnd(new byte[0])))
                .isNegative();
    }

    @Property(tries = 3_000)
    void buildsSameKeyFromValuesAndFromEncodedRow(@ForAll Random random) {
        RandomSchemas schemas = new RandomSchemas(random);
        TableDefinition table = schemas.generateTable();
        IndexDefinition index = table.indexes().get(1);
        Object[] row = schemas.generateRow(table);
        Object[] indexValues = index.columnIds().stream().map(id -> row[id]).toArray();
        KeyCodec codec = new KeyCodec(table, index);
        int prefixLength = codec.encodePrefix(indexValues).length;
        int uniquePrefixLength = Arrays.asList(indexValues).contains(null) ? IndexKeyEncoder.HAS_NULL : prefixLength;
        byte[] encodedRow = new RowCodec(table).encodeRow(row);
        IndexKeyEncoder encoder = new IndexKeyEncoder(table);
        encoder.setRow(encodedRow, 0, encodedRow.length);
        ByteWriter output = new ByteWriter();

        assertThat(encoder.appendKey(1, output)).isEqualTo(uniquePrefixLength);
        byte[] key = output.toByteArray();
        assertThat(key).isEqualTo(codec.encodeKey(row));
        assertThat(encoder.getUniquePrefixLength(1, key, 0, key.length)).isEqualTo(uniquePrefixLength);
        assertThat(encoder.getIndexColumnsLength(1, key, 0, key.length)).isEqualTo(prefixLength);
        assertThat(Arrays.copyOfRange(key, prefixLength, key.length))
                .isEqualTo(new KeyCodec(table, table.primaryKey()).encodeKey(row));
    }

    @Property(tries = 20_000)
    void neverReversesTheOrderOfValuesInAMonotonicPrefix(@ForAll Random random) {
        RandomSchemas schemas = new RandomSchemas(random);
        ColumnType type =
                schemas.generateType(schemas.chooseElement(List.of(TypeKind.BLOB, TypeKind.CHAR, TypeKind.TEXT)));
        KeyPart part = new KeyPart(type, new IndexPart(0, random.nextInt(1, 4), false), random.nextBoolean());
        Object left = schemas.generateValue(type);
        Object right = schemas.generateValue(type);
        byte[] leftKey = part.extendKey(new byte[0], left);

        if (part.isMonotonic()) {
            assertThat(Integer.signum(Arrays.compareUnsigned(leftKey, part.extendKey(new byte[0], right))))
                    .as("%s, %s", left, right)
                    .isIn(0, Integer.signum(compareValues(type, left, right)));
        } else {
            assertThat(part.streamPossibleKeys(new byte[0], (Text) left))
                    .as("%s", left)
                    .contains(leftKey);
        }
    }

    private static int compareValues(ColumnType type, Object left, Object right) {
        return switch (left) {
            case Number number -> Numbers.toDecimal(number).compareTo(Numbers.toDecimal((Number) right));
            case Text text -> CollationKeys.of(type.collation()).compare(text.bytes(), ((Text) right).bytes());
            case Binary binary -> Arrays.compareUnsigned(binary.bytes(), ((Binary) right).bytes());
            case EnumValue enumValue -> Long.compare(enumValue.index(), ((EnumValue) right).index());
            case Duration time -> time.compareTo((Duration) right);
            default ->
                ValueFormat.format(left, 6, ZoneOffset.UTC).compareTo(ValueFormat.format(right, 6, ZoneOffset.UTC));
        };
    }
}
