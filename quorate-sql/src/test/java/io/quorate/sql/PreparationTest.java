package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edge cases of prepared statements. The expected replies are those of MySQL 8.4. */
class PreparationTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"", " "})
    void refusesEmptyText(String text) {
        assertThatThrownBy(() -> first.prepare(text)).hasMessage("Query was empty");
    }

    @Test
    void recordsErrorOfPreparation() {
        first.executeAll("UPDATE t SET n = 1");
        assertThatThrownBy(() -> first.prepare("SELECT * FROM missing")).hasMessageContaining("missing");

        assertThat(first.execute("SHOW ERRORS")).startsWith("Error|1146|");
    }

    @Test
    void clearsWarningsOfEarlierStatement() {
        first.execute("SELECT 1 / 0");
        first.prepare("SELECT * FROM t");
        String warnings = first.execute("SHOW WARNINGS");

        assertThat(warnings).doesNotContain("1365");
    }

    @Test
    void readsNullInLimitAsZero() {
        assertThat(first.execute(first.prepare("DELETE FROM t LIMIT ?"), (Object) null))
                .isEqualTo("ok 0");
        assertThat(first.execute(first.prepare("SELECT id FROM t LIMIT ?, 1"), (Object) null))
                .isEqualTo("1");
        assertThat(first.execute("SELECT id FROM t LIMIT NULL")).startsWith("error");
    }

    @ParameterizedTest
    @CsvSource({"SHOW WARNINGS, Warning|1365", "SELECT @@warning_count, 1"})
    void keepsWarningsForStatementThatReadsThem(String statement, String expectedPrefix) {
        first.execute("SELECT 1 / 0");

        assertThat(first.execute(first.prepare(statement))).startsWith(expectedPrefix);
    }
}
