package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Predicates with side effects, whose number and order MySQL's optimizer decides. */
class PredicateSideEffectTest extends EngineTestBase {
    private static final String STATE_QUERY = "SELECT COUNT(*), SUM(n), @v, RELEASE_ALL_LOCKS() FROM t";

    @BeforeEach
    void initializeSession() {
        first.executeAll("SET @v = 7", "DO GET_LOCK('h', 0)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM t WHERE RELEASE_LOCK('h')",
                "DELETE FROM t WHERE id > 0 AND release_all_locks() > 0",
                "DELETE FROM t WHERE (SELECT RELEASE_LOCK('h'))",
                "DELETE FROM t WHERE EXISTS (SELECT 1 FROM (SELECT @v := 1 AS x) d)",
                "DELETE FROM t WHERE id IN (SELECT 1 FROM DUAL WHERE GET_LOCK('z', 0))",
                "UPDATE t SET n = 1 WHERE GET_LOCK(CONCAT('z', id), 0)",
                "UPDATE t SET n = 1 WHERE id = 1 AND (@v := id)",
                "UPDATE t SET n = (SELECT 1 FROM DUAL WHERE RELEASE_LOCK('h'))",
                "INSERT INTO t (id, n) SELECT id + 2, 1 FROM t WHERE (@v := @v + 1) = 8",
                "REPLACE INTO t (id, n) SELECT id, 1 FROM t HAVING RELEASE_LOCK('h')",
                "SELECT id FROM t WHERE (@v := n + 1) AND id = 1",
                "SELECT id FROM t WHERE id = 9 OR ((@v := id) AND n = 1)",
                "SELECT id FROM t WHERE GET_LOCK(CONCAT('z', id), 0) AND n = 1"
            })
    void refusesStatement(String statement) {
        assertThat(first.execute(statement)).isEqualTo("error 1235");

        assertThat(first.execute(STATE_QUERY)).isEqualTo("2|0|7|1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            UPDATE t SET n = (@v := @v + 1);                            2|17|9|1
            DELETE FROM t WHERE IS_USED_LOCK('h') = CONNECTION_ID();    0|NULL|7|1
            INSERT INTO t (id, n) SELECT id + 2, @v := @v + 1 FROM t;   4|17|9|1
            SELECT id FROM t WHERE id = 2 AND (@v := id);               2|0|2|1
            """)
    void runsStatement(String statement, String expectedState) {
        first.executeAll(statement);

        assertThat(first.execute(STATE_QUERY)).isEqualTo(expectedState);
    }
}
