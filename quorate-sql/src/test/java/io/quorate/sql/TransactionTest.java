package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest extends EngineTestBase {
    @ParameterizedTest
    @CsvSource({"REPEATABLE READ, 0; 6", "READ COMMITTED, 5; 6"})
    void readsSnapshotAndUpdatesNewestRow(String isolation, String expected) {
        first.executeAll("SET TRANSACTION ISOLATION LEVEL " + isolation, "BEGIN", "SELECT * FROM t");
        second.executeAll("UPDATE t SET n = 5");
        first.executeAll("UPDATE t SET n = n + 1 WHERE id = 2");
        assertThat(first.execute("SELECT n FROM t ORDER BY id")).isEqualTo(expected);
    }

    @Test
    void flushesOnlyTheCommitThatAnotherTransactionWaitsFor() {
        first.executeAll("UPDATE t SET n = 1 WHERE id = 1", "BEGIN", "UPDATE t SET n = 2 WHERE id = 1");
        var waiting = second.startStatement("UPDATE t SET n = 3 WHERE id = 1");
        waitForState(2, "Waiting for row lock; blocked by 1");
        first.executeAll("COMMIT");

        assertThat(getSummary(waiting)).isEqualTo("ok 1");
        assertThat(log.getFlushCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"BEGIN, false, 1", "BEGIN, true, 0", "DO 0, false, 0"})
    void flushesABatchedCommitOnWhichAnOpenTransactionDepends(String prefix, boolean isAppended, int expectedCount) {
        second.executeAll(prefix);
        log.pauseCommits();
        var write = first.startStatement("UPDATE t SET n = 1 WHERE id = 1");
        if (isAppended) {
            log.appendLastEntry();
        }
        var dependent = second.startStatement("UPDATE t SET n = 2 WHERE id = 1 AND n = 1");

        assertThat(log.getFlushCount()).isEqualTo(expectedCount);
        assertNoReply(write, dependent);
        log.resumeCommits();
        assertThat(getSummary(dependent)).isEqualTo("ok 1");
    }

    @Test
    void flushesTheConfirmationOfAWriteWithoutEffectOnlyIfALockHasWaiters() {
        first.executeAll("BEGIN", "UPDATE t SET n = 1 WHERE id = 1", "DELETE FROM t WHERE id = 8");
        assertThat(log.getFlushCount()).isZero();
        var waiting = second.startStatement("UPDATE t SET n = 2 WHERE id = 1");
        waitForState(2, "Waiting for row lock; blocked by 1");

        first.executeAll("DELETE FROM t WHERE id = 9");

        assertThat(log.getFlushCount()).isOne();
        first.executeAll("COMMIT");
        assertThat(getSummary(waiting)).isEqualTo("ok 1");
    }

    @Test
    void appliesUnscopedIsolationVariableToNextTransactionOnly() {
        first.executeAll("SET @@transaction_isolation = 'READ-COMMITTED'");
        for (int count = 0; count < 2; count++) {
            first.executeAll("BEGIN", "SELECT * FROM t");
            second.executeAll("UPDATE t SET n = n + 1");
            assertThat(first.execute("SELECT MAX(n) FROM t")).isEqualTo("1");
            first.executeAll("COMMIT");
        }
    }

    @ParameterizedTest
    @CsvSource({"SAVEPOINT b, ok 2", "SELECT * FROM t, error 1792"})
    void inheritsNoAccessModeFromSavepointsAlone(String statement, String expectedReply) {
        first.executeAll("SET SESSION TRANSACTION READ ONLY", "SET autocommit = 0", "SAVEPOINT a", statement);

        first.executeAll("SET SESSION TRANSACTION READ WRITE", "BEGIN");

        assertThat(first.execute("DELETE FROM t")).isEqualTo(expectedReply);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO u VALUES %s ON DUPLICATE KEY UPDATE n = 7", "REPLACE INTO u VALUES %s"})
    void refusesChangeOfDuplicateInTableThatIsNewerThanSnapshot(String template) {
        first.executeAll("BEGIN", "SELECT * FROM t");
        second.executeAll("CREATE TABLE u (id INT PRIMARY KEY, n INT UNIQUE)", "INSERT INTO u VALUES (1, 1)");

        assertThat(first.execute(template.formatted("(3, 3), (1, 9)"))).isEqualTo("error 1412");
        assertThat(first.execute(template.formatted("(9, 1)"))).isEqualTo("error 1412");
        first.executeAll(template.formatted("(2, 2)"), "COMMIT");
        assertThat(first.execute("SELECT * FROM u ORDER BY id")).isEqualTo("1|1; 2|2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ORDER BY n", "GROUP BY n"})
    void evaluatesCorrelatedInsertIdSubqueryForEachRow(String clause) {
        assertThat(first.execute("SELECT id FROM t WHERE id = (SELECT LAST_INSERT_ID(2) %s)".formatted(clause)))
                .isEqualTo("2");
    }

    @Test
    void keepsAccessModeOfNextTransactionAcrossSavepointAndBegin() {
        first.executeAll("SET autocommit = 0", "SET TRANSACTION READ ONLY", "SAVEPOINT a", "BEGIN");

        assertThat(first.execute("DELETE FROM t")).isEqualTo("error 1792");
    }

    @Test
    void keepsIsolationOfTransactionThatBeginCommits() {
        first.executeAll("SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN", "BEGIN", "SELECT * FROM t");
        second.executeAll("UPDATE t SET n = n + 1");

        assertThat(first.execute("SELECT MAX(n) FROM t")).isEqualTo("1");
    }

    @Test
    void leavesNoGapInIdsOfInsertThatWaited() {
        first.executeAll("BEGIN", "SELECT * FROM t FOR SHARE");
        var waiting = second.startStatement("INSERT INTO t () VALUES (), ()");
        assertNoReply(waiting);
        first.executeAll("COMMIT");
        assertThat(getSummary(waiting)).isEqualTo("ok 2");
        assertThat(first.execute("SELECT MAX(id) FROM t")).isEqualTo("4");
    }

    @Test
    void rollsBackTransactionThatClosesDeadlock() {
        first.executeAll("BEGIN", "UPDATE t SET n = 1 WHERE id = 1");
        second.executeAll("BEGIN", "UPDATE t SET n = 1 WHERE id = 2");
        var replies = List.of(
                first.startStatement("UPDATE t SET n = n + 1 WHERE id = 2"),
                second.startStatement("UPDATE t SET n = n + 1 WHERE id = 1"));
        assertThat(replies).extracting(EngineTestBase::getSummary).containsExactlyInAnyOrder("ok 1", "error 1213");
        first.executeAll("COMMIT");
        second.executeAll("COMMIT");
        assertThat(third.execute("SELECT n FROM t")).isEqualTo("1; 1");
    }

    @Test
    void detectsDeadlockOfTwoLockUpgrades() {
        Stream.of(first, second)
                .forEach(session -> session.executeAll("BEGIN", "SELECT * FROM t WHERE id = 1 FOR SHARE"));
        var replies = Stream.of(first, second)
                .map(session -> session.startStatement("DELETE FROM t WHERE id = 1"))
                .toList();
        assertThat(replies).extracting(EngineTestBase::getSummary).containsExactlyInAnyOrder("ok 1", "error 1213");
    }

    @Test
    void grantsSharedLockToAllWaiters() {
        first.executeAll("BEGIN", "UPDATE t SET n = 3 WHERE id = 1");
        Stream.of(second, third).forEach(session -> session.executeAll("BEGIN"));
        var replies = Stream.of(second, third)
                .map(session -> session.startStatement("SELECT n FROM t WHERE id = 1 FOR SHARE"))
                .toList();
        assertNoReply(replies.toArray(CompletableFuture[]::new));
        first.executeAll("COMMIT");
        assertThat(replies).extracting(EngineTestBase::getSummary).containsOnly("3");
    }

    @Test
    void undoesOnlyStatementAtLockTimeout() {
        first.executeAll("BEGIN", "DELETE FROM t WHERE id = 1");
        second.executeAll("SET innodb_lock_wait_timeout = 1", "BEGIN", "INSERT INTO t VALUES (3, 'c', 0)");
        assertThat(second.execute("INSERT INTO t VALUES (4, 'd', 0), (5, 'a', 0)"))
                .isEqualTo("error 1205");
        assertThat(second.execute("SELECT id FROM t FOR UPDATE NOWAIT")).isEqualTo("error 3572");
        assertThat(second.execute("SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED"))
                .isEqualTo("2; 3");
    }

    @ParameterizedTest
    @CsvSource({"COMMIT, error 1062", "ROLLBACK, ok 1"})
    void waitsForUncommittedDuplicate(String ending, String expected) {
        first.executeAll("BEGIN", "INSERT INTO t (name) VALUES ('c')");
        var duplicate = second.startStatement("INSERT INTO t (name) VALUES ('C')");
        assertNoReply(duplicate);
        first.executeAll(ending);
        assertThat(getSummary(duplicate)).isEqualTo(expected);
    }

    @Test
    void followsRowThatMovesWhileScanWaits() {
        first.executeAll("BEGIN", "UPDATE t SET id = -5 WHERE id = 2");
        var update = second.startStatement("UPDATE t SET n = n + 1");
        assertNoReply(update);
        first.executeAll("COMMIT");
        assertThat(getSummary(update)).isEqualTo("ok 2");
        assertThat(first.execute("SELECT id, n FROM t ORDER BY id")).isEqualTo("-5|1; 1|1");
    }

    @Test
    void abortsTransactionsAndLockWaitsAtStepDown() {
        first.executeAll("BEGIN", "UPDATE t SET n = 1 WHERE id = 1");
        third.executeAll("BEGIN", "UPDATE t SET n = 1 WHERE id = 2");
        var waiting = second.startStatement("DELETE FROM t WHERE id = 1");
        assertNoReply(waiting);
        engine.stepDown();
        assertThat(getSummary(waiting)).isEqualTo("error 1290");
        assertThat(third.execute("COMMIT")).isEqualTo("error 1290");

        log.startNextEpoch();
        assertThat(second.execute("UPDATE t SET n = n + 2")).isEqualTo("ok 2");
        assertThat(first.execute("COMMIT")).isEqualTo("error 1213");
        assertThat(first.execute("SELECT n FROM t")).isEqualTo("2; 2");
    }

    @Test
    void continuesAutoIncrementAboveDeletedRowsInNextEpoch() {
        first.executeAll("INSERT INTO t (id) VALUES (50)", "DELETE FROM t");
        engine.stepDown();
        log.startNextEpoch();
        first.executeAll("INSERT INTO t () VALUES ()");
        assertThat(first.execute("SELECT id FROM t")).isEqualTo("51");
    }

    @Test
    void keepsDeletedRowWithHiddenKeyInSnapshotAfterOwnInsertInNextEpoch() {
        engine.raiseGroupVersion();
        first.executeAll("CREATE TABLE keyless (n INT)", "INSERT INTO keyless VALUES (1), (2)");
        engine.stepDown();
        log.startNextEpoch();
        first.executeAll("BEGIN", "SELECT n FROM keyless");
        second.executeAll("DELETE FROM keyless WHERE n = 2");
        assertThat(second.execute("SELECT n FROM keyless")).isEqualTo("1");

        first.executeAll("INSERT INTO keyless VALUES (3)");

        assertThat(first.execute("SELECT n FROM keyless")).isEqualTo("1; 2; 3");
    }

    @Test
    void locksSourceRowsOfInsertWithQuery() {
        first.executeAll("BEGIN", "UPDATE t SET n = 7 WHERE id = 1");
        var waiting = second.startStatement("INSERT INTO t (n) SELECT n FROM t WHERE id = 1");
        assertNoReply(waiting);
        first.executeAll("COMMIT");
        assertThat(getSummary(waiting)).isEqualTo("ok 1");
        assertThat(second.execute("SELECT n FROM t WHERE id = 3")).isEqualTo("7");
    }

    @Test
    void killsLockWaitAndReleasesLocksOfKilledConnection() {
        first.executeAll("BEGIN", "DELETE FROM t");
        var waiting = second.startStatement("DELETE FROM t");
        third.executeAll("KILL QUERY 2");
        assertThat(getSummary(waiting)).isEqualTo("error 1317");
        third.executeAll("KILL 1");
        assertThat(second.execute("DELETE FROM t")).isEqualTo("ok 2");
    }

    @Test
    void excludesOtherWritersUnderTableWriteLock() {
        first.executeAll("LOCK TABLES t WRITE");
        var waiting = second.startStatement("DELETE FROM t");
        first.executeAll("INSERT INTO t () VALUES ()");
        assertNoReply(waiting);
        first.executeAll("UNLOCK TABLES");
        assertThat(getSummary(waiting)).isEqualTo("ok 3");
    }

    @Test
    void excludesWritersUntilLastTableReadLockIsReleased() {
        first.executeAll("LOCK TABLES t READ");
        third.executeAll("LOCK TABLES t READ");
        var waiting = second.startStatement("DELETE FROM t");
        first.executeAll("UNLOCK TABLES");
        assertNoReply(waiting);
        assertThat(third.execute("SELECT COUNT(*) FROM t")).isEqualTo("2");
        third.executeAll("UNLOCK TABLES");
        assertThat(getSummary(waiting)).isEqualTo("ok 2");
    }

    @Test
    void grantsTableReadLockAfterOpenWriterCommits() {
        first.executeAll("BEGIN", "DELETE FROM t");
        var waiting = second.startStatement("LOCK TABLES t READ");
        assertNoReply(waiting);
        first.executeAll("COMMIT");
        assertThat(getSummary(waiting)).isEqualTo("ok 0");
        assertThat(second.execute("SELECT COUNT(*) FROM t")).isEqualTo("0");
    }

    @Test
    void readsOneSnapshotUnderTableReadLockOnReplica() {
        engine.stepDown();
        first = engine.openSession();
        first.executeAll("LOCK TABLES t READ LOCAL");
        log.startNextEpoch();
        second.executeAll("DELETE FROM t");
        assertThat(first.execute("SELECT COUNT(*) FROM t")).isEqualTo("2");
        first.executeAll("UNLOCK TABLES");
        assertThat(first.execute("SELECT COUNT(*) FROM t")).isEqualTo("0");
    }
}
