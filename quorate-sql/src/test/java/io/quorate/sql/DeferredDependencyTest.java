package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.api.UpdateResult;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An UPDATE in a transaction is answered before the row's pending commits only if their loss could not change its reply. */
class DeferredDependencyTest extends EngineTestBase {
    private static final String INCREMENT = "UPDATE t SET n = n + 1 WHERE id = 1";

    /** Leaves {@code second} in a transaction whose update of row 1 follows a pending commit of rows 1 and 2. */
    private void deferDependency(String... earlierStatements) {
        second.executeAll(earlierStatements);
        first.executeAll("BEGIN", "UPDATE t SET n = 5");
        log.pauseCommits();
        var _ = first.startStatement("COMMIT");
        assertThat(second.execute(INCREMENT)).isEqualTo("ok 1");
        assertThat(log.getPendingCount()).isOne();
    }

    @Test
    void pipelinesTransactionsOfOneRow() {
        log.pauseCommits();
        var commits = IntStream.range(10, 20)
                .mapToObj(id -> {
                    TestSession session = engine.openSession();
                    session.executeAll(
                            "BEGIN",
                            INCREMENT,
                            "INSERT INTO t (id) VALUES (" + id + ")",
                            "UPDATE t SET n = n - 1 WHERE id = 2");
                    return session.startStatement("COMMIT");
                })
                .toList();
        assertThat(log.getPendingCount()).isEqualTo(10);
        assertThat(log.getFlushCount()).isZero();
        assertThat(commits).noneMatch(commit -> commit.isDone());

        log.resumeCommits();
        assertThat(commits).extracting(EngineTestBase::getSummary).containsOnly("ok 0");
        assertThat(first.execute("SELECT COUNT(*), MAX(n), MIN(n) FROM t")).isEqualTo("12|10|-10");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                // The committed image gives another reply.
                "UPDATE t SET n = 5 WHERE id = 1; UPDATE t SET n = 6 WHERE id = 1 AND n = 5",
                "UPDATE t SET n = 5 WHERE id = 1; UPDATE t SET n = 0 WHERE id = 1",
                "UPDATE t SET n = -1 WHERE id = 1; UPDATE t SET n = n + 2147483648 WHERE id = 1",
                "UPDATE t SET n = -1 WHERE id = 1; UPDATE IGNORE t SET n = n + 2147483648 WHERE id = 1",
                "UPDATE t SET name = '1' WHERE id = 1; UPDATE IGNORE t SET n = name + 7 WHERE id = 1",
                "INSERT INTO t VALUES (3, 'c', 0); UPDATE t SET n = 6 WHERE id = 3",
                // The reply, the session or another lock depends on the value.
                "UPDATE t SET n = 5 WHERE id = 1; UPDATE t SET n = LAST_INSERT_ID(n + 1) WHERE id = 1",
                "UPDATE t SET n = 5 WHERE id = 1; UPDATE t SET n = (@n := n + 1) WHERE id = 1",
                "UPDATE t SET n = 5 WHERE id = 1; UPDATE t SET n = n + 1 + SLEEP(n - n) WHERE id = 1",
                "UPDATE t SET name = 'x' WHERE id = 1; UPDATE t SET name = 'x', n = 1 WHERE id = 1",
                "UPDATE t SET name = 'x' WHERE id = 1; UPDATE t SET n = 1 WHERE name = 'x'",
                "UPDATE t SET n = 5 WHERE id = 1; UPDATE t SET n = n + 1 WHERE id < 2",
                "UPDATE t SET n = 5 WHERE id = 2; UPDATE t SET n = 1 WHERE id IN (2, 1) AND n = 0"
            })
    void delaysReplyThatCanRevealPendingCommit(String pendingWrite, String update) {
        second.executeAll("BEGIN");
        log.pauseCommits();
        var write = first.startStatement(pendingWrite);
        var dependent = second.startStatement(update);
        assertNoReply(write, dependent);
        log.resumeCommits();
        assertThat(getSummary(dependent)).isEqualTo("ok 1");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "UPDATE t SET n = 7 WHERE id = 1; UPDATE t SET n = 1 WHERE id = 1",
                "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'a', 1)"
            })
    void delaysReplyThatDiffersOnIntermediateImage(String firstWrite, String secondWrite) {
        third.executeAll("BEGIN");
        log.pauseCommits();
        var _ = first.startStatement(firstWrite);
        var _ = second.startStatement(secondWrite);
        assertThat(log.getPendingCount()).isEqualTo(2);
        var dependent = third.startStatement("UPDATE t SET n = 7 WHERE id = 1");
        assertNoReply(dependent);
        log.resumeCommits();
        assertThat(getSummary(dependent)).isEqualTo("ok 1");
    }

    /** The transaction holds the row already, so the statement's one new lock is a unique key or a range. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "REPEATABLE READ; name = 'a'; UPDATE t SET n = 9 WHERE name = 'a' AND n = 6",
                "READ COMMITTED; name = 'a'; UPDATE t SET n = 9 WHERE name = 'a' AND n = 6",
                "READ COMMITTED; id = 1; UPDATE t SET n = n + 1 WHERE id > 0 AND n < 3"
            })
    void delaysReplyThatFindsAHeldRowByAnotherLock(String isolationLevel, String pendingCondition, String update) {
        second.executeAll(
                "SET SESSION TRANSACTION ISOLATION LEVEL " + isolationLevel,
                "BEGIN",
                "UPDATE t SET n = 1 WHERE id = 2");
        log.pauseCommits();
        var _ = first.startStatement("UPDATE t SET n = 5 WHERE " + pendingCondition);
        assertThat(second.execute(INCREMENT)).isEqualTo("ok 1");

        var dependent = second.startStatement(update);

        assertNoReply(dependent);
        log.resumeCommits();
        assertThat(getSummary(dependent)).isEqualTo("ok 1");
    }

    @Test
    void doesNotEvaluateAScanOnTheImagesOfAnotherTable() {
        first.executeAll("CREATE TABLE other (id INT PRIMARY KEY, m INT, label VARCHAR(9))");
        deferDependency(
                "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
                "BEGIN",
                "INSERT INTO other VALUES (5, 0, 'x')");

        var dependent = second.startStatement("UPDATE other SET m = m + 1 WHERE id > 0");

        log.resumeCommits();
        assertThat(getSummary(dependent)).isEqualTo("ok 1");
    }

    /** Compares each early reply with the reply after every prefix of the pending writes, which a failover could leave. */
    @Test
    void earlyReplyIsTheSameAfterEveryPrefixOfPendingWrites() {
        Random random = new Random(1);
        TestSession fourth = engine.openSession();
        int earlyReplyCount = 0;
        for (int round = 0; round < 300; round++) {
            String reset = "REPLACE INTO t VALUES (1, 'a', " + random.nextInt(3) + ")";
            List<String> writes = Stream.generate(() -> generateWrite(random))
                    .limit(1 + random.nextInt(3))
                    .toList();
            String update = generateUpdate(random);
            first.executeAll(reset);
            second.executeAll("BEGIN");
            log.pauseCommits();
            List<TestSession> writers = List.of(first, third, fourth);
            var writeReplies = IntStream.range(0, writes.size())
                    .mapToObj(index -> writers.get(index).startStatement(writes.get(index)))
                    .toList();
            var reply = second.startStatement(update);
            boolean isEarly = reply.isDone();
            log.resumeCommits();
            writeReplies.forEach(CompletableFuture::join);
            UpdateResult result = reply.join().update();
            second.executeAll("ROLLBACK");
            if (!isEarly) {
                continue;
            }
            earlyReplyCount++;
            first.executeAll(reset);
            for (int count = 0; count <= writes.size(); count++) {
                if (count > 0) {
                    var _ = first.execute(writes.get(count - 1));
                }
                second.executeAll("BEGIN");
                assertThat(second.startStatement(update).join().update())
                        .as("%s after %s and %d of %s", update, reset, count, writes)
                        .isEqualTo(result);
                second.executeAll("ROLLBACK");
            }
        }
        assertThat(earlyReplyCount).isPositive();
    }

    private static String generateWrite(Random random) {
        return switch (random.nextInt(8)) {
            case 0 -> "DELETE FROM t WHERE id = 1";
            case 1 -> "REPLACE INTO t VALUES (1, 'a', " + random.nextInt(3) + ")";
            default -> generateUpdate(random);
        };
    }

    private static String generateUpdate(Random random) {
        List<String> values = List.of("0", "1", "2", "NULL", "n + 1", "n - 1", "n * 2", "n + 2147483646");
        List<String> conditions = List.of("", "", "", " AND n > 0", " AND n <> 1", " AND n IS NOT NULL");
        return "UPDATE %s t SET n = %s WHERE id = 1%s"
                .formatted(
                        random.nextInt(4) == 0 ? "IGNORE" : "",
                        values.get(random.nextInt(values.size())),
                        conditions.get(random.nextInt(conditions.size())));
    }

    @Test
    void ignoresImageWhoseReplacementIsAcknowledged() {
        third.executeAll("BEGIN");
        log.pauseCommits();
        var _ = first.startStatement("UPDATE t SET n = 1 WHERE id = 1");
        log.acknowledgeLastEntry();
        var _ = second.startStatement(INCREMENT);
        assertThat(third.execute(INCREMENT + " AND n > 0")).isEqualTo("ok 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n INT, CHECK (n <> 1)",
                "n INT, g TINYINT AS (200 * (n = 1))",
                "n INT, KEY (n), FOREIGN KEY (n) REFERENCES t (id)",
                "n DECIMAL(3, 1), d DECIMAL(4, 2) DEFAULT 0.25"
            })
    void delaysReplyThatConstraintOrNoteCanChange(String columns) {
        engine.raiseGroupVersion();
        boolean hasNote = columns.contains("DECIMAL");
        first.executeAll(
                "INSERT INTO t (id) VALUES (3)",
                "CREATE TABLE u (id INT PRIMARY KEY, " + columns + ")",
                "INSERT INTO u (id, n) VALUES (1, " + (columns.contains("FOREIGN") ? 3 : 0) + ")");
        second.executeAll("BEGIN");
        log.pauseCommits();
        var write = first.startStatement("UPDATE u SET " + (hasNote ? "d" : "n") + " = 2 WHERE id = 1");
        var dependent = second.startStatement("UPDATE u SET n = " + (hasNote ? "d" : "n + 1") + " WHERE id = 1");
        assertNoReply(write, dependent);
        log.resumeCommits();
        assertThat(getSummary(dependent)).isEqualTo("ok 1");
        assertThat(second.execute("SELECT @@warning_count")).isEqualTo("0");
    }

    static List<Object[]> listRevealingStatements() {
        return List.of(
                new Object[] {"SELECT n FROM t WHERE id = 1", "6"},
                new Object[] {"SELECT n FROM t WHERE id = 1 FOR UPDATE", "6"},
                new Object[] {"SELECT id FROM t WHERE n = 6 FOR SHARE", "1"},
                new Object[] {"SET @n = (SELECT n FROM t WHERE id = 1)", "ok 0"},
                new Object[] {"UPDATE t SET n = 7 WHERE id = 1 AND n = 6", "ok 1"},
                new Object[] {"UPDATE t SET n = 1 WHERE id = 1", "ok 1"},
                new Object[] {"DELETE FROM t WHERE id = 1 AND n = 1", "ok 0"},
                new Object[] {"DELETE FROM t WHERE n = 1", "ok 0"},
                new Object[] {"DELETE FROM t WHERE n = 6", "ok 1"},
                new Object[] {"INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE n = 6", "ok 0"},
                new Object[] {"INSERT INTO t (n) SELECT n FROM t WHERE id = 1 AND n = 6", "ok 1"});
    }

    @ParameterizedTest
    @MethodSource("listRevealingStatements")
    void delaysLaterStatementThatReadsTheRow(String statement, String expected) {
        deferDependency("BEGIN", "SELECT * FROM t");
        var reply = second.startStatement(statement);
        assertNoReply(reply);
        assertThat(log.getFlushCount()).isPositive();
        log.resumeCommits();
        assertThat(getSummary(reply)).isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("listRevealingStatements")
    void refusesLaterStatementIfDependencyFailsWithinEpoch(String statement) {
        deferDependency("BEGIN", "SELECT * FROM t");
        var reply = second.startStatement(statement);
        log.beginSwitchover();
        assertThat(getSummary(reply)).isIn("error 1213", "error 1290");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE READ", "READ COMMITTED"})
    void showsOtherWritesOfPreviousHolder(String isolation) {
        deferDependency("SET TRANSACTION ISOLATION LEVEL " + isolation, "BEGIN");
        var ownRead = second.startStatement("SELECT n FROM t WHERE id = 2");
        var otherRead = third.startStatement("SELECT n FROM t WHERE id = 2");
        assertNoReply(ownRead, otherRead);
        log.resumeCommits();
        assertThat(List.of(ownRead, otherRead))
                .extracting(EngineTestBase::getSummary)
                .containsOnly("5");
    }

    @Test
    void delaysWriteThatReadsOwnRowFromSnapshot() {
        first.executeAll("CREATE TABLE u (id INT PRIMARY KEY, n INT)", "INSERT INTO u VALUES (1, 0)");
        deferDependency("BEGIN", "SELECT * FROM t");
        var reply = second.startStatement("UPDATE u SET n = 1 WHERE id = 1 AND 6 = (SELECT n FROM t WHERE id = 1)");
        assertNoReply(reply);
        log.resumeCommits();
        assertThat(getSummary(reply)).isEqualTo("ok 1");
    }

    @Test
    void readOnAnotherConnectionAwaitsEveryDeferredCommit() {
        TestSession writer = engine.openSession();
        TestSession holder = engine.openSession();
        second.executeAll("BEGIN");
        holder.executeAll("BEGIN");
        log.pauseCommits();
        var _ = first.startStatement("UPDATE t SET n = 5 WHERE id = 1");
        var _ = writer.startStatement("UPDATE t SET n = 5 WHERE id = 2");
        holder.executeAll("UPDATE t SET n = n + 1 WHERE id = 2");
        second.executeAll(INCREMENT);

        var read = third.startStatement("SELECT SUM(n) FROM t");
        log.commitFirstEntry();
        assertNoReply(read);
        log.resumeCommits();
        assertThat(getSummary(read)).isEqualTo("10");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "SELECT n FROM t WHERE id = 1", "INSERT INTO t (id) VALUES (3)"})
    void abortsTransactionWhoseDependencyIsLost(String statement) {
        deferDependency("BEGIN");
        var otherRead = third.startStatement("SELECT n FROM t WHERE id = 2");
        engine.stepDown();
        assertThat(getSummary(otherRead)).isEqualTo("error 1290");
        log.startNextEpoch();
        log.resumeCommits();

        assertThat(second.execute(statement)).isEqualTo("error 1213");
        second.executeAll("COMMIT");
        assertThat(third.execute("SELECT n FROM t ORDER BY id")).isEqualTo("0; 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackKeepsPreviousCommit(boolean usesSavepoint) {
        deferDependency("BEGIN", "SELECT * FROM t", "SAVEPOINT s");
        var rollback = second.startStatement(usesSavepoint ? "ROLLBACK TO s" : "ROLLBACK");
        log.resumeCommits();
        assertThat(getSummary(rollback)).isEqualTo("ok 0");
        second.executeAll("COMMIT");
        assertThat(third.execute("SELECT n FROM t ORDER BY id")).isEqualTo("5; 5");
    }

    @Test
    void rollbackSucceedsAfterDependencyFails() {
        deferDependency("BEGIN");
        var rollback = second.startStatement("ROLLBACK");
        engine.stepDown();
        assertThat(getSummary(rollback)).isEqualTo("ok 0");
    }

    @Test
    void cutOverAwaitsDependencyAndAbortsNoCommit() {
        deferDependency("BEGIN");
        try (var hold = engine.holdWrites("t")) {
            var commit = second.startStatement("COMMIT");
            assertNoReply(commit, hold.getDrained());
            log.resumeCommits();
            hold.getDrained().join();
            assertThat(getSummary(commit)).isEqualTo("ok 0");
        }
        assertThat(third.execute("SELECT n FROM t ORDER BY id")).isEqualTo("6; 5");
    }
}
