package io.quorate.sql.ddl;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.schema.Collation;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.codec.RowConverter;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Text;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks how much work each change plans. {@code StatementDifferentialIT} compares the results with MySQL's. */
class AlterTableTest {
    private static final Instant NOW = Instant.parse("2026-01-02T03:04:05.678900Z");
    private static final TableDefinition ORDERS = ((CreateTable) DdlParser.parseStatement("""
            CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, customer_id INT NOT NULL, amount DECIMAL(10,2),
              state ENUM('new', 'paid'), reference VARCHAR(24) CHARACTER SET latin1 NOT NULL,
              KEY by_customer (customer_id, amount), UNIQUE KEY by_reference (reference))""", "shop"))
            .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC)
            .assignKeyspaceIds(new AtomicLong()::incrementAndGet);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ADD priority SMALLINT NOT NULL DEFAULT 0 FIRST              | ""
            DROP state, RENAME COLUMN amount TO total                   | ""
            MODIFY id BIGINT AUTO_INCREMENT, MODIFY customer_id BIGINT  | ""
            MODIFY amount DECIMAL(30,2)                                 | ""
            MODIFY state ENUM('new', 'paid', 'sent')                    | ""
            MODIFY reference VARCHAR(300) CHARACTER SET latin1          | ""
            RENAME INDEX by_customer TO other, DROP KEY by_reference    | ""
            ADD KEY by_state (state)                                    | by_state
            DROP amount                                                 | by_customer
            CONVERT TO CHARACTER SET utf8mb4                            | by_reference
            MODIFY amount DECIMAL(14,4)                                 | PRIMARY by_customer
            MODIFY amount DECIMAL(10,2) NOT NULL                        | PRIMARY by_reference by_customer
            MODIFY customer_id INT UNSIGNED NOT NULL                    | PRIMARY by_reference by_customer
            MODIFY state ENUM('paid', 'new')                            | PRIMARY by_reference by_customer
            ADD day DATE NOT NULL                                       | PRIMARY by_reference by_customer
            DROP PRIMARY KEY, ADD PRIMARY KEY (id, customer_id)         | PRIMARY by_reference by_customer
            ALTER INDEX by_customer INVISIBLE                           | ""
            ADD KEY by_prefix (reference(4))                            | by_prefix
            DROP PRIMARY KEY, ADD PRIMARY KEY (id DESC)                 | PRIMARY by_reference by_customer
            MODIFY id INT, MODIFY customer_id INT AUTO_INCREMENT        | PRIMARY by_reference by_customer
            ADD uses INT UNSIGNED CHECK (uses >= 0), LOCK=SHARED        | ""
            ENGINE=InnoDB                                               | PRIMARY by_reference by_customer
            ALGORITHM=COPY                                              | PRIMARY by_reference by_customer
            """)
    void buildsOnlyAffectedIndexes(String actions, String expectedIndexNames) {
        Stream<IndexDefinition> builtIndexes = planTarget(actions).indexes().stream()
                .filter(index -> index.keyspaceId() == IndexDefinition.UNASSIGNED);
        assertThat(builtIndexes.map(IndexDefinition::name).collect(joining(" ")))
                .isEqualTo(expectedIndexNames);
    }

    @ParameterizedTest
    @CsvSource({"ADD c INT REFERENCES other (id), 0", "ADD FOREIGN KEY (customer_id) REFERENCES other (id), 1"})
    void addsForeignKeyOnlyForTableConstraint(String actions, int expectedKeyCount) {
        assertThat(planTarget(actions).foreignKeys()).hasSize(expectedKeyCount);
    }

    @Test
    void fixesCurrentTimestampOfExistingRows() {
        assertThat(planTarget("ADD created_at DATETIME(3) NOT NULL DEFAULT NOW(3)")
                        .columns()
                        .getLast()
                        .initialValue())
                .isEqualTo(LocalDateTime.parse("2026-01-02T05:04:05.678"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ADD c INT ZEROFILL",
                "ADD c INT AS (EXP(amount))",
                "ADD c INT AS (amount), ALGORITHM=INSTANT",
                "ADD c INT DEFAULT (1 + 1)",
                "ADD c TIMESTAMP CHECK (c >= 0)",
                "ADD c FLOAT(5,2)",
                "ADD c POINT",
                "ADD c CHAR(1) COLLATE utf8mb4_0900_as_cs",
                "ENGINE=MyISAM",
                "ORDER BY amount",
                "PARTITION BY HASH (id)"
            })
    void refusesUnsupportedClause(String actions) {
        assertThatThrownBy(() -> planTarget(actions)).hasFieldOrPropertyWithValue("code", ErrorCode.NOT_SUPPORTED);
    }

    @ParameterizedTest
    @CsvSource({"latin1, VARCHAR(20), 1", "latin1, TEXT, 1", "utf8mb4, VARCHAR(20), 0"})
    void shortensIndexOfConvertedSetAsMysql(String characterSet, String type, int expectedPrefixLength) {
        TableDefinition source = planTarget("ADD tags SET('new', 'old') CHARSET " + characterSet + ", ADD KEY (tags)");

        TableDefinition target = DdlParser.parseAlterTable("ALTER TABLE orders MODIFY tags " + type, "shop")
                .planChange(source, NOW, ZoneOffset.UTC)
                .target();

        assertThat(target.findIndex("tags").orElseThrow().parts().getFirst().prefixLength())
                .isEqualTo(expectedPrefixLength);
    }

    @Test
    void convertsABinaryStringToANonAsciiLabel() {
        TableDefinition source = ((CreateTable)
                        DdlParser.parseStatement("CREATE TABLE t (id INT PRIMARY KEY, b BLOB)", "shop"))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
        TableDefinition target = DdlParser.parseAlterTable("ALTER TABLE t MODIFY b ENUM('x', 'é')", "shop")
                .planChange(source, NOW, ZoneOffset.UTC)
                .target();
        byte[] row = new RowCodec(source)
                .encodeRow(new Object[] {1L, new Binary(Text.of("é").bytes())});
        RowConverter converter = new RowConverter(source, target, ZoneOffset.UTC, ConversionVersion.LATEST);
        ByteWriter converted = new ByteWriter();

        converter.convertRow(row, 0, row.length, converted);

        assertThat(((EnumValue) new RowCodec(target).decodeRow(converted.toByteArray())[1]).index())
                .isEqualTo(2);
    }

    @Test
    void keepsRenamedIndexOfForeignKeyBesideLongerIndex() {
        TableDefinition table = ORDERS.withIndexes(ORDERS.indexes().stream()
                .map(index -> index.withImplicit(index.name().equals("by_customer")))
                .toList());
        for (String action :
                List.of("RENAME INDEX by_customer TO renamed", "ADD KEY longer (customer_id, amount, state)")) {
            table = DdlParser.parseAlterTable("ALTER TABLE orders " + action, "shop")
                    .planChange(table, NOW, ZoneOffset.UTC)
                    .target();
        }

        assertThat(table.indexes()).extracting(IndexDefinition::name).contains("renamed", "longer");
    }

    private static TableDefinition planTarget(String actions) {
        return DdlParser.parseAlterTable("ALTER TABLE orders " + actions, "shop")
                .planChange(ORDERS, NOW, ZoneOffset.ofHours(2))
                .target();
    }
}
