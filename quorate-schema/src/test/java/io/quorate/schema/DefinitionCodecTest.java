package io.quorate.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class DefinitionCodecTest {
    @Property
    void readsWrittenTable(@ForAll Random random) {
        RandomSchemas schemas = new RandomSchemas(random);
        TableDefinition base = schemas.generateTable();
        List<Column> columns = new ArrayList<>();
        for (Column column : base.columns()) {
            ColumnDefault defaultValue = schemas.chooseElement(List.of(
                    new ColumnDefault.None(),
                    new ColumnDefault.AutoIncrement(),
                    new ColumnDefault.CurrentTimestamp(),
                    new ColumnDefault.Constant(schemas.generateValue(column.type()))));
            columns.add(column.withDefault(defaultValue).withInitialValue(schemas.generateValue(column)));
        }
        TableDefinition table = new TableChange(base, base.withColumns(columns)).planTarget(random.nextBoolean());
        ByteWriter output = new ByteWriter();
        DefinitionCodec.writeTable(table, output);
        ByteReader input = new ByteReader(output.toByteArray());

        assertThat(DefinitionCodec.readTable(input)).isEqualTo(table);
        assertThat(input.hasRemaining()).isFalse();
    }

    @Test
    void refusesNewerFormatVersion() {
        assertThatThrownBy(() -> DefinitionCodec.readTable(new ByteReader(new byte[] {6})))
                .hasMessageContaining("format version=6, newest supported version=5");
    }
}
