package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PendingImageTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"id = 1", "name = 'a'"})
    void pipelinesWritesOfOneRow(String predicate) {
        log.pauseCommits();
        var replies = Stream.of(first, second, third)
                .map(session -> session.startStatement("UPDATE t SET n = n + 1 WHERE " + predicate))
                .toList();
        assertThat(log.getPendingCount()).isEqualTo(3);
        assertThat(engine.openSession().execute("SELECT n FROM t WHERE id = 1")).isEqualTo("0");
        assertNoReply(replies.toArray(CompletableFuture[]::new));

        log.resumeCommits();
        assertThat(replies).extracting(EngineTestBase::getSummary).containsOnly("ok 1");
        assertThat(first.execute("SELECT n, id FROM t FORCE INDEX (n) ORDER BY n"))
                .isEqualTo("0|2; 3|1");
    }

    static Stream<Object[]> listDependentStatements() {
        return Stream.of(
                new Object[] {"INSERT INTO t VALUES (9, 'NEW', 0)", "error 1062"},
                new Object[] {"UPDATE t SET n = 5 WHERE id = 1", "ok 0"},
                new Object[] {"DELETE FROM t WHERE id = 1 AND n = 0", "ok 0"},
                new Object[] {"DELETE FROM t WHERE name = 'a'", "ok 0"},
                new Object[] {"UPDATE t SET n = n * 1e9 WHERE id = 1", "error 1264"},
                new Object[] {"SELECT n FROM t WHERE id = 1 FOR UPDATE", "5"},
                new Object[] {"SELECT SUM(n) FROM t FOR SHARE", "5"});
    }

    @ParameterizedTest
    @MethodSource("listDependentStatements")
    void delaysReplyUntilPendingImageCommits(String statement, String expected) {
        log.pauseCommits();
        var write = first.startStatement("UPDATE t SET name = 'new', n = 5 WHERE id = 1");
        var dependent = second.startStatement(statement);
        assertNoReply(write, dependent);
        log.resumeCommits();
        assertThat(getSummary(dependent)).isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("listDependentStatements")
    void refusesDependentReplyAndDiscardsImageAtStepDown(String statement) {
        log.pauseCommits();
        var write = first.startStatement("UPDATE t SET name = 'new', n = 5 WHERE id = 1");
        var dependent = second.startStatement(statement);
        engine.stepDown();
        assertThat(getSummary(write)).isEqualTo("error 1180");
        assertThat(getSummary(dependent)).isEqualTo("error 1290");

        log.startNextEpoch();
        assertThat(third.execute("SELECT name, n FROM t WHERE id = 1 FOR UPDATE"))
                .isEqualTo("a|0");
    }

    @Test
    void refusesWriteInTransactionThatChangedDiscardedImage() {
        second.executeAll("BEGIN");
        log.pauseCommits();
        var write = first.startStatement("UPDATE t SET n = 5 WHERE id = 1");
        var dependent = second.startStatement("UPDATE t SET n = 6 WHERE id = 1 AND n = 5");
        assertNoReply(write, dependent);

        engine.stepDown();
        assertThat(getSummary(dependent)).isEqualTo("error 1290");
    }

    @Test
    void answersDependentWhileTheEventLoopOfTheCommitIsBlocked() {
        second.executeAll("BEGIN");
        log.pauseCommits();
        var write = first.startStatement("UPDATE t SET n = 5 WHERE id = 1");
        var dependent = second.startStatement("UPDATE t SET n = 6 WHERE id = 1 AND n = 5");
        assertNoReply(write, dependent);

        first.updateSession(_ -> {
            log.acknowledgeLastEntry();
            assertThat(getSummary(dependent)).isEqualTo("ok 1");
        });

        assertThat(getSummary(write)).isEqualTo("ok 1");
        log.resumeCommits();
    }

    @Test
    void neverShowsImageOfRefusedCommit() {
        third.executeAll("BEGIN");
        log.pauseCommits();
        var write = first.startStatement("UPDATE t SET n = 5 WHERE id = 1");
        // This lock keeps the image in memory after the commit has failed.
        var lock = third.startStatement("SELECT n FROM t WHERE id = 1 FOR SHARE");
        log.beginSwitchover();
        assertThat(List.of(write, lock)).extracting(EngineTestBase::getSummary).containsOnly("error 1290");
        assertThat(second.execute("SELECT n FROM t WHERE id = 1 FOR SHARE")).isEqualTo("error 1290");
        assertThat(third.execute("UPDATE t SET n = 5 WHERE id = 1")).isEqualTo("error 1290");
    }

    @Test
    void reusesUniqueKeyThatPendingDeleteFrees() {
        log.pauseCommits();
        var deletion = first.startStatement("DELETE FROM t WHERE id = 1");
        var insertion = second.startStatement("INSERT INTO t VALUES (3, 'a', 0)");
        var upsert = third.startStatement("INSERT INTO t VALUES (4, 'a', 0) ON DUPLICATE KEY UPDATE n = 7");
        log.resumeCommits();
        assertThat(List.of(deletion, insertion, upsert))
                .extracting(EngineTestBase::getSummary)
                .containsExactly("ok 1", "ok 1", "ok 2");
        assertThat(first.execute("SELECT * FROM t ORDER BY name")).isEqualTo("3|a|7; 2|b|0");
    }

    @Test
    void showsWritesOfPreviousHolderOfUnchangedRow() {
        first.executeAll("BEGIN", "SELECT * FROM t WHERE id = 1 FOR UPDATE", "UPDATE t SET n = 9 WHERE id = 2");
        second.executeAll("BEGIN");
        log.pauseCommits();
        var commit = first.startStatement("COMMIT");
        var lock = second.startStatement("SELECT id FROM t WHERE id = 1 FOR UPDATE");
        assertNoReply(commit, lock);
        log.resumeCommits();
        assertThat(getSummary(lock)).isEqualTo("1");
        assertThat(second.execute("SELECT n FROM t WHERE id = 2")).isEqualTo("9");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t",
                "SELECT * FROM missing",
                "SHOW TABLES",
                "DELETE FROM t WHERE id = 9",
                "DELETE FROM missing",
                "INSERT INTO t (id) VALUES (1)",
                "SELECT * FROM t FOR UPDATE",
                "CREATE DATABASE test"
            })
    void refusesReplyWithoutLogEntryUnlessMajorityConfirms(String statement) {
        log.loseMajority();
        assertThat(first.execute(statement)).isEqualTo("error 1290");
    }
}
