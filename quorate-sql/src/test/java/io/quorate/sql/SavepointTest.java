package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.api.Session;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    void continuesAfterRollbackOfBlockThatExceedsMemory() {
        first.executeAll(
                "CREATE TABLE large (id INT AUTO_INCREMENT PRIMARY KEY, body LONGBLOB)",
                "BEGIN",
                "INSERT INTO large (body) VALUES ('a')",
                "SAVEPOINT a");
        String reply;
        do {
            reply = first.execute("INSERT INTO large (body) VALUES (REPEAT('b', 4000000))");
        } while (reply.equals("ok 1"));
        assertThat(reply).isIn("error 1197", "error 1041");

        first.executeAll("ROLLBACK TO a", "INSERT INTO large (body) VALUES (REPEAT('c', 10000))", "COMMIT");

        assertThat(first.execute("SELECT LENGTH(body) FROM large ORDER BY id")).isEqualTo("1; 10000");
    }

    @Test
    void countsNoUndoneWritesAgainstMemoryLimit() {
        first.executeAll(
                "CREATE TABLE large (id INT PRIMARY KEY, body LONGBLOB)",
                "BEGIN",
                "INSERT INTO large VALUES (1, 'a')",
                "SAVEPOINT a");
        for (int round = 0; round < 80; round++) {
            first.executeAll("UPDATE large SET body = REPEAT('b', 4000000)", "ROLLBACK TO a");
        }

        assertThat(first.execute("SELECT LENGTH(body) FROM large")).isEqualTo("1");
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

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SHOW TABLES;                                               true
            SHOW TABLE STATUS;                                         true
            SHOW FULL COLUMNS FROM t;                                  true
            DESCRIBE t;                                                true
            EXPLAIN DELETE FROM t;                                     true
            SELECT * FROM information_schema.tables LIMIT 0;           true
            SELECT (SELECT COUNT(*) FROM information_schema.schemata); true
            SHOW CREATE TABLE t;                                       false
            SHOW SESSION VARIABLES;                                    false
            SHOW FULL PROCESSLIST;                                     false
            EXPLAIN SELECT 1;                                          false
            """)
    void treatsDataDictionaryAsTable(String statement, boolean keepsSnapshot) {
        for (String begin : List.of("BEGIN", "SET autocommit = 0")) {
            first.executeAll(begin, statement);
            assertThat(keepsSnapshotAtRollbackToSavepoint()).as(begin).isEqualTo(keepsSnapshot);
        }
    }

    @Test
    void ignoresDictionaryReadBeforeTransaction() {
        first.executeAll("SHOW TABLES", "SET autocommit = 0");
        assertThat(keepsSnapshotAtRollbackToSavepoint()).isFalse();
        first.executeAll("SHOW TABLES", "COMMIT");
        assertThat(keepsSnapshotAtRollbackToSavepoint()).isFalse();
    }

    private boolean keepsSnapshotAtRollbackToSavepoint() {
        first.executeAll("SAVEPOINT a");
        String initialRows = first.execute("SELECT n FROM t");
        first.executeAll("ROLLBACK TO a");
        second.executeAll("UPDATE t SET n = n + 1");
        String finalRows = first.execute("SELECT n FROM t");
        first.executeAll("COMMIT");
        return finalRows.equals(initialRows);
    }

    @Test
    void keepsAccessModeAtRollbackToInitialSavepoint() {
        first.executeAll("START TRANSACTION READ ONLY", "SAVEPOINT a", "SELECT * FROM t", "ROLLBACK TO a");

        assertThat(first.execute("DELETE FROM t")).isEqualTo("error 1792");
    }
}
