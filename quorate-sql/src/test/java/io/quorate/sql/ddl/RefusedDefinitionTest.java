package io.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.SqlException;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.TestEngine;
import io.quorate.sql.TestSession;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Definitions at which a MySQL replica would stop get the error of MySQL 8.4. */
class RefusedDefinitionTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a INT             | ADD db_row_id INT                             | 1166
            a INT             | RENAME COLUMN a TO DB_TRX_ID                  | 1166
            a INT             | ADD Db_Roll_Ptr INT AS (1)                    | 1166
            a INT             | ADD FTS_DOC_ID INT NOT NULL                   | 1166
            a INT             | ADD fts_doc_id BIGINT NOT NULL                | 1166
            FTS_DOC_ID BIGINT NOT NULL | MODIFY FTS_DOC_ID BIGINT             | 1166
            a INT             | ADD KEY gen_clust_index (a)                   | 1280
            a INT DEFAULT (1) | ADD g INT AS (a) FIRST                        | 3107
            g INT AS (a), a INT | ALTER a SET DEFAULT (NULL)                  | 3107
            a DATETIME DEFAULT (NOW()), g DATETIME AS (a) | MODIFY a DATETIME DEFAULT (NOW()) AFTER g | 3107
            """)
    void refusesChange(String elements, String clauses, int expectedCode) {
        TableDefinition table = createTable(elements);

        assertThatThrownBy(() -> alterTable(table, clauses))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.getCode().getNumber()).isEqualTo(expectedCode));
    }

    @Test
    void refusesCreationAndLongFileNames(@TempDir Path directory) {
        try (TestEngine engine = new TestEngine(directory)) {
            TestSession session = engine.openSession();
            String longestName = "表".repeat(50) + "a";
            session.executeAll(
                    "CREATE TABLE t (g DATETIME AS (a), a DATETIME DEFAULT NOW())",
                    "CREATE TABLE " + longestName + " (a INT)",
                    "CREATE TABLE " + "é".repeat(64) + " (a INT)",
                    "CREATE DATABASE " + "表".repeat(51));

            assertThat(session.execute("CREATE TABLE u (db_row_id INT)")).isEqualTo("error 1166");
            assertThat(session.execute("CREATE TABLE u (g INT AS (a), a INT DEFAULT (1))"))
                    .isEqualTo("error 3107");
            assertThat(List.of(
                            "CREATE TABLE %sa (a INT)",
                            "CREATE TABLE %sa LIKE t", "RENAME TABLE t TO %sa", "CREATE DATABASE %s表"))
                    .allSatisfy(sql -> assertThat(session.execute(sql.formatted(longestName)))
                            .isEqualTo("error 1030"));
            assertThatThrownBy(() -> alterTable(createTable("a INT"), "FORCE, RENAME TO " + longestName + "a"))
                    .hasMessageContaining("encoded bytes=256");
        }
    }

    @Test
    void changesTableOfEarlierRelease() {
        TableDefinition valid = createTable("id INT PRIMARY KEY, a INT DEFAULT (1), g INT AS (a)");
        List<Column> columns = valid.columns();
        TableDefinition table =
                valid.withColumns(List.of(columns.get(0).withName("db_row_id"), columns.get(2), columns.get(1)));

        assertThat(alterTable(table, "ADD b INT").columns())
                .extracting(Column::name)
                .containsExactly("db_row_id", "g", "a", "b");
    }

    private static TableDefinition createTable(String elements) {
        return ((CreateTable) DdlParser.parseStatement("CREATE TABLE t (" + elements + ")", "shop"))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
    }

    private static TableDefinition alterTable(TableDefinition table, String clauses) {
        return DdlParser.parseAlterTable("ALTER TABLE t " + clauses, "shop")
                .planChange(table, Instant.EPOCH, ZoneOffset.UTC)
                .target();
    }
}
