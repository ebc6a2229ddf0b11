package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Index lookups of a TIMESTAMP in the second occurrence of a repeated hour, in forms where MySQL can miss an equal value. */
class RepeatedHourTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"TIMESTAMP", "TIMESTAMP(3)"})
    void findsEqualInstantOfSubquery(String type) {
        first.executeAll(
                "SET time_zone = 'Europe/Berlin'",
                "CREATE TABLE events (id INT PRIMARY KEY, t TIMESTAMP NULL, KEY (t))",
                "CREATE TABLE copies (id INT PRIMARY KEY, t " + type + " NULL)",
                "INSERT INTO events VALUES (1, '2024-10-27 02:30:00+01:00')",
                "INSERT INTO copies VALUES (1, '2024-10-27 02:30:00+01:00')");

        assertThat(first.execute("SELECT id FROM events FORCE INDEX (t) WHERE t IN (SELECT t FROM copies)"))
                .isEqualTo("1");
        assertThat(first.execute("DELETE FROM copies WHERE t NOT IN (SELECT t FROM events)"))
                .isEqualTo("ok 0");
    }
}
