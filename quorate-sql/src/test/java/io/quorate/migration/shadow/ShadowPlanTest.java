package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.ConversionVersion;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.ValueCheck;
import io.quorate.sql.TestEngine;
import io.quorate.sql.ddl.DdlParser;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShadowPlanTest {
    private static TableDefinition source;

    @BeforeAll
    static void createTable(@TempDir Path directory) {
        try (TestEngine engine = new TestEngine(directory)) {
            engine.openSession().executeAll("""
                    CREATE TABLE t (id INT PRIMARY KEY, customer INT NOT NULL, amount DECIMAL(10,2), day DATE,
                    code VARCHAR(24) COLLATE utf8mb4_bin, KEY (customer), UNIQUE KEY (code))""");
            source = engine.getStore().getCatalog().getTable("test", "t");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MODIFY customer BIGINT NOT NULL, MODIFY amount DECIMAL(14,4), ADD n INT NOT NULL DEFAULT 0, ADD KEY (day) | LOSSLESS | true
            ADD KEY (amount)                                     | NONE | true
            ADD UNIQUE KEY (code, day)                           | NONE | true
            FORCE                                                | NONE | true
            ADD UNIQUE KEY (customer)                            | NONE | false
            MODIFY customer SMALLINT NOT NULL                    | NONE | false
            MODIFY customer INT UNSIGNED NOT NULL                | NONE | false
            MODIFY amount DECIMAL(10,4)                          | NONE | false
            MODIFY amount DECIMAL(14,1)                          | NONE | false
            MODIFY amount DECIMAL(10,2) NOT NULL                 | NONE | false
            MODIFY code VARCHAR(24) COLLATE utf8mb4_0900_ai_ci   | NONE | false
            MODIFY id INT AUTO_INCREMENT                         | NONE | false
            ADD CHECK (amount > 0)                               | NONE | false
            ADD twice TINYINT AS (customer * 2) STORED           | NONE | false
            DROP PRIMARY KEY, ADD PRIMARY KEY (customer)         | NONE | false
            MODIFY amount DECIMAL(14,4)                          | ROUND_TRIP | false
            DROP day, FORCE                                      | LOSSLESS_WITH_DROPPED_COLUMNS | false
            """)
    void isConflictFreeOnlyIfEveryPossibleRowFits(String change, ValueCheck check, boolean expected) {
        TableDefinition target = DdlParser.parseAlterTable("ALTER TABLE t " + change, "test")
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC)
                .target();

        assertThat(new ShadowPlan(1, source, target, ZoneOffset.UTC, check, ConversionVersion.V3).isConflictFree())
                .isEqualTo(expected);
    }
}
