package io.quorate.importer.source;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceValuesTest {
    @ParameterizedTest
    @CsvSource({"ascii_bin, 41e9", "utf8mb3_bin, 41eda080", "utf8mb3_bin, 41f09f9880", "utf8mb4_bin, 41c3"})
    void refusesTextThatIsInvalidInItsCharacterSet(String collation, String hexBytes) {
        ColumnType type =
                ColumnType.ofVarchar(9, Collation.findByName(collation).orElseThrow());
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SourceValues.createText(type, HexFormat.of().parseHex(hexBytes)))
                .withMessageContaining("text at byte 1");
    }
}
