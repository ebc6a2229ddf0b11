package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rows that a locking clause in a derived table locks. The expected values are those of MySQL 8.4. */
class DerivedTableLockTest extends EngineTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * FROM (SELECT * FROM k FOR UPDATE) d LIMIT 1                                 | 2; 3; 4
            SELECT * FROM (SELECT * FROM k ORDER BY id LIMIT 3 FOR UPDATE) d LIMIT 1             | 4
            SELECT * FROM (SELECT * FROM k LIMIT 3 FOR SHARE) d LIMIT 1                          | 4
            WITH d AS (SELECT * FROM k LIMIT 3 FOR UPDATE) SELECT * FROM d LIMIT 1               | 4
            SELECT * FROM (SELECT * FROM (SELECT * FROM k FOR UPDATE) a LIMIT 3) d LIMIT 1       | 4
            SELECT * FROM (SELECT DISTINCT id FROM k FOR UPDATE) d LIMIT 1                       | ''
            SELECT EXISTS (SELECT * FROM (SELECT * FROM k LIMIT 3 FOR UPDATE) d)                 | 4
            SELECT * FROM (SELECT 1 UNION ALL (SELECT * FROM k WHERE id = 4 FOR UPDATE)) d LIMIT 1 | 1; 2; 3
            """)
    void locksAllRowsOfMaterializedTable(String query, String expectedUnlockedIds) {
        first.executeAll("CREATE TABLE k (id INT PRIMARY KEY)", "INSERT INTO k VALUES (1), (2), (3), (4)", "BEGIN");

        assertThat(first.execute(query)).isEqualTo("1");

        assertThat(second.execute("SELECT id FROM k FOR UPDATE SKIP LOCKED")).isEqualTo(expectedUnlockedIds);
    }
}
