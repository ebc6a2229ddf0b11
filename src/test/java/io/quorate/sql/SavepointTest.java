package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Savepoints that precede a transaction's first table. The expected replies are those of MySQL 8.4. */
class SavepointTest extends EngineTestBase {
    @Test
    void acceptsCharacteristicsAfterSavepoint() {
        first.executeAll("SET autocommit = 0", "SAVEPOINT a", "ROLLBACK TO a", "SET TRANSACTION READ ONLY");

        assertThat(first.execute("DELETE FROM t")).isEqualTo("error 1792");
        assertThat(first.execute("ROLLBACK TO a")).isEqualTo("ok 0");
    }

    @Test
    void usesIsolationLevelThatFollowsSavepoint() {
        first.executeAll(
                "SET autocommit = 0",
                "SAVEPOINT a",
                "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
                "SELECT * FROM t");
        second.executeAll("UPDATE t SET n = 5");

        assertThat(first.execute("SELECT SUM(n) FROM t")).isEqualTo("10");
    }

    @Test
    void reportsSavepointAsStateThatFailoverLoses() {
        engine.raiseGroupVersion();
        first.executeAll("SET autocommit = 0", "SAVEPOINT a");

        assertThat(first.<Boolean>callSession(Session::hasTransactionState)).isTrue();
        first.executeAll("COMMIT");
        assertThat(first.execute("ROLLBACK TO a")).isEqualTo("error 1305");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "SET autocommit = 0"})
    void releasesSnapshotAndLocksAtRollbackToInitialSavepoint(String begin) {
        second.executeAll("SET innodb_lock_wait_timeout = 1");
        first.executeAll(begin, "SAVEPOINT a", "SELECT * FROM t", "UPDATE t SET n = 1", "ROLLBACK TO a");

        assertThat(second.execute("UPDATE t SET n = 5")).isEqualTo("ok 2");
        assertThat(first.execute("SET TRANSACTION READ ONLY")).isEqualTo("error 1568");
        assertThat(first.execute("SELECT SUM(n) FROM t")).isEqualTo("10");
        first.executeAll("DELETE FROM t", "ROLLBACK TO a", "DELETE FROM t WHERE id = 1");
        assertThat(second.execute("SELECT COUNT(*) FROM t")).isEqualTo("2");
        first.executeAll("COMMIT");
        assertThat(second.execute("SELECT id, n FROM t")).isEqualTo("2|5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"START TRANSACTION WITH CONSISTENT SNAPSHOT", "SELECT * FROM t"})
    void keepsSnapshotAndLocksAtRollbackToLaterSavepoint(String statement) {
        first.executeAll("SET autocommit = 0", statement, "SAVEPOINT a");
        second.executeAll("UPDATE t SET n = 5");
        first.executeAll("UPDATE t SET n = 1", "ROLLBACK TO a");

        assertThat(first.execute("SELECT SUM(n) FROM t")).isEqualTo("0");
        assertThat(second.execute("SELECT * FROM t FOR UPDATE NOWAIT")).isEqualTo("error 3572");
    }

    @Test
    void keepsAccessModeAtRollbackToInitialSavepoint() {
        first.executeAll("START TRANSACTION READ ONLY", "SAVEPOINT a", "SELECT * FROM t", "ROLLBACK TO a");

        assertThat(first.execute("DELETE FROM t")).isEqualTo("error 1792");
    }
}
