package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CostlyStatementTest extends EngineTestBase {
    /** A match of 1.7 billion steps. */
    @Test
    void stopsLikeAtSelectTimeout() {
        String query = "SELECT REPEAT('é', ?) LIKE CONCAT('%', REPEAT('e', ?), 'b')";
        assertThat(first.execute(first.prepare(query), 100L, 10L)).isEqualTo("0");

        first.executeAll("SET max_execution_time = 200");
        assertThat(first.execute(first.prepare(query), 130_000L, 15_000L)).isEqualTo("error 3024");
    }

    @Test
    void checksIndexCountBeforeGeneratingNames() {
        assertThat(first.execute("CREATE TABLE k (a INT" + ", KEY (a)".repeat(20_000) + ")"))
                .isEqualTo("error 1069");
    }
}
