package io.quorate.mysql.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.mysql.PacketWriter;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Text;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultSetEncoderTest {
    @ParameterizedTest
    @CsvSource({"LATIN1, 0322f622", "UTF8MB4, 0422c3b622", "BINARY, 0422c3b622"})
    void convertsJsonToTheResultsCharacterSet(CharacterSet charset, String expectedHex) {
        ResultSetEncoder encoder =
                new ResultSetEncoder(List.of(ColumnDefinition.ofExpression("j", ColumnType.JSON, 0)), charset);
        Object[] row = {Text.of("\"ö\"")};
        PacketWriter out = new PacketWriter();

        encoder.writeTextRow(out, row, ZoneOffset.UTC);
        assertThat(HexFormat.of().formatHex(out.drainBytes())).isEqualTo(expectedHex);
        encoder.writeBinaryRow(out, row, ZoneOffset.UTC);
        assertThat(HexFormat.of().formatHex(out.drainBytes())).isEqualTo("0000" + expectedHex);
    }

    @ParameterizedTest
    @CsvSource({"'', UTF8MB4, 255", "'', LATIN1, 8", "'', BINARY, 46", "t, UTF8MB4, 63"})
    void labelsJsonAsTextUnlessItIsAColumn(String table, CharacterSet charset, int expectedCollationId) {
        byte[] payload = new ColumnDefinition("", table, table, "j", "", ColumnType.JSON, 0)
                .writePayload(new PacketWriter(), charset)
                .drainBytes();

        assertThat(Byte.toUnsignedInt(payload[payload.length - 12])).isEqualTo(expectedCollationId);
    }

    @Test
    void describesResultOfYearAsBigint() {
        assertThat(ColumnDefinition.ofExpression("y", ColumnType.COMPUTED_YEAR, 0)
                        .type())
                .isEqualTo(ColumnType.BIGINT);
    }
}
