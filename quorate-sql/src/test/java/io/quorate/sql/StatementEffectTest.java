package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.api.Session;
import io.quorate.sql.api.UpdateResult;
import org.junit.jupiter.api.Test;

/** The cases that {@link RecordedStatementTest} cannot compare. */
class StatementEffectTest extends EngineTestBase {
    @Test
    void returnsTheVolatileKeyByWhichRowsWereGrouped() {
        first.executeAll("INSERT INTO t (n) VALUES (0)" + ", (0)".repeat(2000));

        assertThat(first.execute("SELECT FLOOR(RAND() * 10) AS k FROM t GROUP BY k ORDER BY k"))
                .isEqualTo("0; 1; 2; 3; 4; 5; 6; 7; 8; 9");
    }

    @Test
    void reportsAssignedInsertIdOfZero() {
        UpdateResult result = first.startStatement(
                        "INSERT INTO t (id) VALUES (2) ON DUPLICATE KEY UPDATE n = 1 + LAST_INSERT_ID(0)")
                .join()
                .update();

        assertThat(result.affectedRows()).isEqualTo(2);
        assertThat(result.insertId()).isZero();
    }

    @Test
    void reportsInsertIdOfLastRow() {
        assertThat(executeInsert("INSERT IGNORE INTO t (id) VALUES (20), (1)")).isEqualTo(1);
        assertThat(executeInsert("INSERT IGNORE INTO t (id) VALUES (2), (1)")).isZero();
        assertThat(executeInsert("INSERT INTO t (id) VALUES (21), (2) ON DUPLICATE KEY UPDATE n = n"))
                .isEqualTo(2);
        assertThat(executeInsert("INSERT INTO t (id) SELECT 1 ON DUPLICATE KEY UPDATE n = n + 1"))
                .isZero();
    }

    @Test
    void movesCollationOfVariableWithSession() {
        first.executeAll(
                "CREATE TABLE b (s VARCHAR(2) COLLATE utf8mb4_bin PRIMARY KEY)",
                "INSERT INTO b VALUES ('Ab')",
                "SELECT @w := s FROM b");
        byte[] state = first.callSession(Session::exportState);

        second.updateSession(session -> session.importState(state));

        assertThat(second.execute("SELECT @w = 'ab', @w = 'Ab'")).isEqualTo("0|1");
    }

    @Test
    void movesNegativeZeroWithSession() {
        first.executeAll("SET @z = -0e0");
        byte[] state = first.callSession(Session::exportState);

        second.updateSession(session -> session.importState(state));

        assertThat(second.execute("SELECT @z")).isEqualTo("-0");
    }

    @Test
    void failsOnlyTheStatementThatSearchesTableNewerThanSnapshot() {
        first.executeAll("BEGIN", "INSERT INTO t (id) VALUES (3)", "SELECT id FROM t");
        second.executeAll("CREATE TABLE u (id INT PRIMARY KEY)");

        assertThat(first.execute("SELECT * FROM u")).isEqualTo("error 1412");
        assertThat(first.execute("INSERT INTO u VALUES (1)")).isEqualTo("ok 1");
        assertThat(first.execute("DELETE FROM u WHERE id = 1")).isEqualTo("error 1412");
        first.executeAll("COMMIT");

        assertThat(second.execute("SELECT COUNT(*) FROM t")).isEqualTo("3");
        assertThat(second.execute("SELECT * FROM u")).isEqualTo("1");
    }

    @Test
    void commitsTransactionBeforeRefusingInvalidColumnName() {
        first.executeAll("BEGIN", "INSERT INTO t (id) VALUES (3)");
        assertThat(first.execute("CREATE TABLE u (`a ` INT PRIMARY KEY)")).isEqualTo("error 1166");
        first.executeAll("ROLLBACK");

        assertThat(first.execute("SELECT COUNT(*) FROM t")).isEqualTo("3");
    }

    private long executeInsert(String statement) {
        return first.startStatement(statement).join().update().insertId();
    }
}
