package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected ids are those of MySQL 8.4. */
class GeneratedIdGapTest extends EngineTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO u SELECT 8, 2, 0                                                      | 9
            REPLACE INTO u VALUES (NULL, 3, 0), (8, 6, 0), (2, 1, 0), (NULL, 4, 0), (7, 4, 0) | 10
            INSERT IGNORE INTO u VALUES (NULL, 4, 0), (12, 6, 0), (NULL, 1, 7), (NULL, 4, 0)  | 15
            INSERT INTO u VALUES (3, 3, 0), (NULL, 4, 0), (20, 5, 0), (NULL, 6, 0)            | 23
            """)
    void generatesNextIdAsMysql(String statement, String expectedId) {
        engine.raiseGroupVersion();
        first.executeAll(
                "CREATE TABLE u (id INT AUTO_INCREMENT PRIMARY KEY, k INT UNIQUE, n INT, CHECK (n <> 7))",
                "INSERT INTO u VALUES (1, 1, 0), (2, 2, 0)");

        first.execute(statement);

        first.executeAll("INSERT INTO u (n) VALUES (0)");
        assertThat(first.execute("SELECT LAST_INSERT_ID()")).isEqualTo(expectedId);
    }
}
