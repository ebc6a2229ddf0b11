package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DefaultFunctionTest extends EngineTestBase {
    @Test
    void refusesZeroDateOnlyWhenItIsEvaluated() {
        first.executeAll("CREATE TABLE events (id INT PRIMARY KEY, c DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP)");
        String upsert = "INSERT INTO events (id) VALUES (1) ON DUPLICATE KEY UPDATE c = DEFAULT(c)";

        assertThat(first.execute(upsert)).isEqualTo("ok 1");
        assertThat(first.execute(upsert)).isEqualTo("error 1235");
    }
}
