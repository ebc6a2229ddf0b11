package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.Polling;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Foreign keys under concurrent transactions, pending commits and schema changes. The recorded scripts cover single sessions. */
class ForeignKeyLockingTest extends EngineTestBase {
    private static final String CREATE_CHILD =
            "CREATE TABLE child (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES t (id) %s)";

    private void createChild(String action) {
        engine.raiseGroupVersion();
        first.executeAll(CREATE_CHILD.formatted(action));
    }

    private void waitForLockWait(long connectionId) {
        Polling.waitUntil(
                "connection " + connectionId + " waits for a lock",
                () -> third.execute(
                                "SELECT state LIKE 'Waiting for%lock%' FROM information_schema.processlist WHERE id = "
                                        + connectionId)
                        .equals("1"));
    }

    private void waitForPendingEntries(int count) {
        Polling.waitUntil(count + " entries are pending", () -> log.getPendingCount() == count);
    }

    @Test
    void refusesForeignKeysBeforeGroupVersion4() {
        assertThat(first.execute(CREATE_CHILD.formatted(""))).isEqualTo("error 1235");
    }

    @ParameterizedTest
    @CsvSource({"COMMIT, error 1451", "ROLLBACK, ok 1"})
    void deletesParentOnlyAfterUncommittedChildHasEnded(String end, String expectedReply) {
        createChild("");
        first.executeAll("BEGIN", "INSERT INTO child VALUES (1, 1)");
        CompletableFuture<TestSession.Reply> deletion = second.startStatement("DELETE FROM t WHERE id = 1");
        waitForLockWait(2);
        first.executeAll(end);
        assertThat(getSummary(deletion)).isEqualTo(expectedReply);
    }

    @ParameterizedTest
    @CsvSource({"COMMIT, error 1452", "ROLLBACK, ok 1"})
    void insertsChildOnlyAfterUncommittedDeletionHasEnded(String end, String expectedReply) {
        createChild("ON DELETE CASCADE");
        first.executeAll("BEGIN", "SELECT * FROM t WHERE id = 1 FOR UPDATE");
        CompletableFuture<TestSession.Reply> insertion = second.startStatement("INSERT INTO child VALUES (1, 1)");
        waitForLockWait(2);
        // The waiting insertion has no row that this cascade could wait for.
        first.executeAll("DELETE FROM t WHERE id = 1", end);
        assertThat(getSummary(insertion)).isEqualTo(expectedReply);
    }

    @Test
    void sharesParentBetweenChildren() {
        createChild("");
        first.executeAll("BEGIN", "INSERT INTO child VALUES (1, 1)");
        assertThat(second.execute("INSERT INTO child VALUES (2, 1)")).isEqualTo("ok 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE READ", "READ COMMITTED"})
    void cascadesToChildThatIsLoggedButNotApplied(String isolation) {
        createChild("ON DELETE CASCADE");
        second.executeAll("SET SESSION TRANSACTION ISOLATION LEVEL " + isolation);
        log.pauseCommits();
        CompletableFuture<TestSession.Reply> insertion = first.startStatement("INSERT INTO child VALUES (1, 1)");
        waitForPendingEntries(1);
        CompletableFuture<TestSession.Reply> deletion = second.startStatement("DELETE FROM t WHERE id = 1");
        waitForPendingEntries(2);
        log.resumeCommits();
        assertThat(List.of(getSummary(insertion), getSummary(deletion))).containsOnly("ok 1");
        assertThat(first.execute("SELECT COUNT(*) FROM child")).isEqualTo("0");
    }

    @Test
    void ignoresSnapshotOfTransaction() {
        createChild("");
        first.executeAll("BEGIN", "SELECT * FROM t");
        second.executeAll("DELETE FROM t WHERE id = 1", "INSERT INTO child VALUES (2, 2)");
        assertThat(first.execute("INSERT INTO child VALUES (1, 1)")).isEqualTo("error 1452");
        assertThat(first.execute("DELETE FROM t WHERE id = 2")).isEqualTo("error 1451");
    }

    @Test
    void replansStatementThatWaitedWhileChildWasCreated() {
        first.executeAll("BEGIN", "SELECT * FROM t WHERE id = 1 FOR UPDATE");
        CompletableFuture<TestSession.Reply> deletion = second.startStatement("DELETE FROM t WHERE id = 1");
        waitForLockWait(2);
        engine.raiseGroupVersion();
        third.executeAll(CREATE_CHILD.formatted(""));
        first.executeAll("INSERT INTO child VALUES (1, 1)", "COMMIT");
        assertThat(getSummary(deletion)).isEqualTo("error 1451");
    }

    @Test
    void abortsWriterOfChildAtRewriteOfParent() {
        createChild("");
        first.executeAll("BEGIN", "INSERT INTO child VALUES (1, 1)");
        cutOver(EngineTestBase::addColumn);
        assertThat(first.execute("COMMIT")).isEqualTo("error 1213");
        assertThat(first.execute("INSERT INTO child VALUES (1, 1)")).isEqualTo("ok 1");
    }

    @Test
    void keepsTransactionOfChildThroughRenameOfParent() {
        createChild("");
        first.executeAll("INSERT INTO child VALUES (1, NULL), (2, NULL)", "BEGIN", "DELETE FROM child WHERE id = 2");
        second.executeAll("RENAME TABLE t TO renamed");
        assertThat(first.execute("COMMIT")).isEqualTo("ok 0");
        assertThat(first.execute("UPDATE child SET parent = 9")).isEqualTo("error 1452");
        assertThat(first.execute("UPDATE child SET parent = 1")).isEqualTo("ok 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesNoOrphanUnderConcurrentWrites(boolean suspendsReads) {
        createChild("ON DELETE CASCADE ON UPDATE CASCADE");
        first.executeAll(
                "CREATE TABLE grandchild (id INT PRIMARY KEY, child INT, FOREIGN KEY (child) REFERENCES child (id) ON DELETE SET NULL)");
        if (suspendsReads) {
            engine.getReader().enable();
        }
        List<String> templates = List.of(
                "INSERT INTO t (id) VALUES (%d)",
                "DELETE FROM t WHERE id = %d",
                "UPDATE t SET id = %d WHERE id = %d",
                "INSERT INTO child VALUES (%d, %d)",
                "REPLACE INTO child VALUES (%d, %d)",
                "UPDATE child SET id = %d WHERE id = %d",
                "REPLACE INTO grandchild VALUES (%d, %d)");
        String orphanQuery =
                "SELECT (SELECT COUNT(*) FROM child WHERE parent NOT IN (SELECT id FROM t)) + (SELECT COUNT(*) FROM grandchild WHERE child IS NOT NULL AND child NOT IN (SELECT id FROM child))";
        Set<String> replies = ConcurrentHashMap.newKeySet();
        IntStream.range(0, 4)
                .mapToObj(seed -> CompletableFuture.runAsync(
                        () -> {
                            TestSession session = engine.openSession();
                            session.executeAll("SET SESSION TRANSACTION ISOLATION LEVEL "
                                    + (seed % 2 == 0 ? "READ COMMITTED" : "REPEATABLE READ"));
                            Random random = new Random(seed);
                            for (int count = 0; count < 300; count++) {
                                replies.add(session.execute(templates
                                        .get(random.nextInt(templates.size()))
                                        .formatted(random.nextInt(1, 5), random.nextInt(1, 5))));
                                assertThat(session.execute(orphanQuery)).isEqualTo("0");
                            }
                        },
                        Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(replies)
                .contains("ok 1", "error 1452")
                .allMatch(reply -> reply.matches("ok \\d|error (1062|1213|1451|1452)"));
    }
}
