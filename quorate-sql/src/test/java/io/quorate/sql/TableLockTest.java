package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.Polling;
import io.quorate.transaction.TableHold;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableLockTest extends EngineTestBase {
    private static final String GLOBAL_LOCK = "FLUSH TABLES WITH READ LOCK";

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "BEGIN", "DELETE FROM t WHERE id = 2", "CREATE DATABASE other"})
    void holdsOpenTransactionUnderGlobalLock(String statement) {
        second.executeAll("BEGIN", "DELETE FROM t WHERE id = 1");
        first.executeAll(GLOBAL_LOCK, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
        var waiting = second.startStatement(statement);
        waitForState(2, "Waiting for global read lock; blocked by 1");
        assertThat(third.execute("SELECT COUNT(*) FROM t")).isEqualTo("2");

        first.executeAll("UNLOCK TABLES");
        assertThat(getSummary(waiting)).startsWith("ok");
        assertThat(first.execute("SELECT COUNT(*) FROM t")).isEqualTo("2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            FLUSH TABLES WITH READ LOCK; INSERT INTO t () VALUES (); ok 1
            FLUSH TABLES WITH READ LOCK; CREATE TABLE other LIKE t; ok 0
            LOCK TABLES t READ; TRUNCATE t; ok 0
            LOCK TABLES t WRITE; DROP TABLE t; ok 0
            LOCK TABLES t WRITE; SELECT COUNT(*) FROM t; 2
            LOCK TABLES t WRITE; FLUSH TABLES WITH READ LOCK; ok 0
            """)
    void holdsStatementUntilUnlock(String lock, String statement, String expected) {
        first.executeAll(lock);
        var waiting = second.startStatement(statement);
        assertNoReply(waiting);
        first.executeAll("UNLOCK TABLES");
        assertThat(getSummary(waiting)).isEqualTo(expected);
    }

    /** A read begins its transaction, which reads the epoch, between its check of the locks and its snapshot. */
    @Test
    void holdsReadThatWriteLockOvertakes() {
        log.setEpochReadAction(() -> {
            if (StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getMethodName().equals("beginTransaction")))) {
                log.setEpochReadAction(() -> {});
                first.executeAll("LOCK TABLES t WRITE", "UPDATE t SET n = n - 5 WHERE id = 1");
            }
        });
        var read = second.startStatement("SELECT SUM(n) FROM t");
        assertNoReply(read);
        first.executeAll("UPDATE t SET n = n + 5 WHERE id = 2", "UNLOCK TABLES");

        assertThat(getSummary(read)).isEqualTo("0");
    }

    @Test
    void grantsGlobalLockOnceSubmittedWritesAreApplied() {
        log.pauseCommits();
        var write = second.startStatement("DELETE FROM t");
        Polling.waitUntil("the write is submitted", () -> log.getPendingCount() == 1);
        var lock = first.startStatement(GLOBAL_LOCK);
        assertNoReply(write, lock);
        log.resumeCommits();
        assertThat(getSummary(lock)).isEqualTo("ok 0");
    }

    @Test
    void delaysCutOverUntilUnlock() {
        first.executeAll(GLOBAL_LOCK);
        try (TableHold hold = engine.holdWrites("t")) {
            assertNoReply(hold.getDrained());
            first.executeAll("UNLOCK TABLES");
            assertThat(hold.getDrained()).isDone();
        }
    }

    @Test
    void rollsBackCommitAtLockTimeout() {
        second.executeAll("SET lock_wait_timeout = 1", "BEGIN", "DELETE FROM t");
        first.executeAll(GLOBAL_LOCK);
        assertThat(second.execute("COMMIT")).isEqualTo("error 1205");
        assertThat(second.execute("SELECT COUNT(*) FROM t")).isEqualTo("2");
    }

    @Test
    void detectsDeadlockOfRowLockAndGlobalLock() {
        second.executeAll("BEGIN", "DELETE FROM t");
        first.executeAll(GLOBAL_LOCK);
        var read = first.startStatement("SELECT COUNT(*) FROM t FOR SHARE");
        waitForState(1, "Waiting for row lock; blocked by 2");
        assertThat(second.execute("COMMIT")).isEqualTo("error 1213");
        assertThat(getSummary(read)).isEqualTo("2");
    }

    @Test
    void refusesLocksThatReplicaCannotHold() {
        engine.stepDown();
        TestSession onReplica = engine.openSession();
        assertThat(List.of(GLOBAL_LOCK, "LOCK TABLES t READ"))
                .map(sql -> onReplica.execute(sql))
                .containsOnly("error 1235");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DO 1", "BEGIN", "START TRANSACTION WITH CONSISTENT SNAPSHOT"})
    void keepsSnapshotAndPositionOfLocalGlobalLockOnReplica(String statement) {
        long index = engine.getStore().getAppliedIndex();
        TestSession dump = lockReplicaAndDeleteRows();
        dump.executeAll(statement);

        assertThat(IndexedBinaryLog.readIndex(dump)).isEqualTo(index);
        assertThat(dump.execute("SELECT COUNT(*) FROM t")).isEqualTo("2");
        dump.executeAll("UNLOCK TABLES");
        assertThat(dump.execute("SELECT COUNT(*) FROM t")).isEqualTo(statement.equals("DO 1") ? "0" : "2");
        dump.executeAll("COMMIT");
        assertThat(dump.execute("SELECT COUNT(*) FROM t")).isEqualTo("0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            INSERT INTO t () VALUES (); error 1223
            DROP TABLE t; error 1223
            LOCK TABLES t READ LOCAL; error 1192
            FLUSH TABLES WITH READ LOCK; error 1192
            """)
    void refusesWritesAndOtherLocksUnderLocalGlobalLockAfterPromotion(String statement, String expected) {
        TestSession dump = lockReplicaAndDeleteRows();

        assertThat(dump.execute(statement)).isEqualTo(expected);
        assertThat(dump.execute("SELECT COUNT(*) FROM t")).isEqualTo("2");
    }

    private TestSession lockReplicaAndDeleteRows() {
        engine.enableBinaryLog();
        engine.stepDown();
        TestSession dump = engine.openSession();
        dump.executeAll("FLUSH LOCAL TABLES WITH READ LOCK");
        log.startNextEpoch();
        second.executeAll("DELETE FROM t");
        return dump;
    }

    @Test
    void releasesLockOfDroppedTable() {
        first.executeAll(
                "CREATE TABLE a (id INT PRIMARY KEY)",
                "CREATE TABLE b (id INT PRIMARY KEY)",
                "LOCK TABLES a WRITE, b WRITE",
                "TRUNCATE TABLE a",
                "DROP TABLE a");

        second.executeAll(
                "SET lock_wait_timeout = 1", "CREATE TABLE a (id INT PRIMARY KEY)", "INSERT INTO a VALUES (1)");
        assertThat(first.execute("SELECT id FROM a")).isEqualTo("error 1100");
        assertThat(second.execute("SELECT id FROM b")).isEqualTo("error 1205");
        first.executeAll("DROP TABLE b");
        assertThat(first.execute("SELECT id FROM a")).isEqualTo("1");
    }
}
