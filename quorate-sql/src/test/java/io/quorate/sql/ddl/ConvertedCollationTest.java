package io.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.Collation;
import io.quorate.schema.TableDefinition;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected collations are those of MySQL 8.4. */
class ConvertedCollationTest {
    @ParameterizedTest
    @CsvSource({
        "MODIFY v VARCHAR(5) BINARY, utf8mb4_bin",
        "MODIFY v TEXT BINARY, utf8mb4_bin",
        "MODIFY v VARCHAR(5) CHARSET latin1 BINARY, utf8mb4_general_ci",
        "ADD c ENUM('a') BINARY, utf8mb4_bin",
        "ADD c CHAR(2) BINARY COLLATE latin1_bin, utf8mb4_bin",
        "ADD c CHAR(2) CHARSET utf8mb4 BINARY, utf8mb4_general_ci",
        "ADD n INT FIRST, utf8mb4_general_ci"
    })
    void appliesBinaryAttributeToTheNewCharacterSet(String clause, String expectedCollation) {
        TableDefinition source = ((CreateTable) DdlParser.parseStatement(
                        "CREATE TABLE t (id INT PRIMARY KEY, v VARCHAR(5) BINARY) CHARSET latin1", "test"))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
        TableDefinition target = DdlParser.parseAlterTable(
                        "ALTER TABLE t " + clause + ", CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_general_ci",
                        "test")
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC)
                .target();

        assertThat(target.columns().getLast().type().collation().getSqlName()).isEqualTo(expectedCollation);
    }
}
