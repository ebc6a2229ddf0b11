package io.quorate.schema.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteWriter;
import io.quorate.schema.RandomSchemas;
import io.quorate.schema.TableDefinition;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCodecTest {
    @Property
    void decodesEncodedRowAtAnyOffset(@ForAll Random random) {
        RandomSchemas schemas = new RandomSchemas(random);
        TableDefinition table = schemas.generateTable();
        Object[] row = schemas.generateRow(table);
        RowCodec codec = new RowCodec(table);
        ByteWriter output = new ByteWriter(0);
        output.writeInt(-1);
        codec.encodeRow(row, output);
        int length = output.length() - Integer.BYTES;

        assertThat(codec.decodeRow(output.array(), Integer.BYTES, length)).isEqualTo(row);
        for (int position = 0; position < row.length; position++) {
            boolean[] selected = new boolean[row.length];
            selected[position] = true;
            assertThat(codec.decodeColumns(output.array(), Integer.BYTES, length, selected)[position])
                    .isEqualTo(row[position]);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 198, 199, 65_535, 65_536, 1 << 20})
    void delimitsStringsAtEachLengthBoundary(int length) {
        byte[] string = new byte[length];
        new Random(length).nextBytes(string);
        ByteWriter output = new ByteWriter();
        Fields.writeString(string, output);

        assertThat(Fields.skipField(output.array(), 0)).isEqualTo(output.length());
        assertThat(Fields.readString(output.array(), 0)).isEqualTo(string);
    }
}
