package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.SuspendingReader.HeldReads;
import io.quorate.sql.api.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a statement has read or generated before a wait, for the pairs in journal/statement-waits.md. Apply is as late as possible. */
class StatementWaitTest extends EngineTestBase {
    private static final String READ_COMMITTED = "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED";
    private static final String SUM = "(SELECT COALESCE(SUM(amount), 0) FROM items WHERE cart_id = carts.id)";
    private static final String IS_EMPTY = "NOT EXISTS (SELECT 1 FROM items WHERE cart_id = carts.id)";
    private static final String UNINDEXED_JOIN = "carts LEFT JOIN notes ON notes.cart_id = carts.id";

    @BeforeEach
    void createTables() {
        engine.raiseGroupVersion();
        first.executeAll(
                "CREATE TABLE carts (id INT PRIMARY KEY, total INT NOT NULL DEFAULT 0)",
                "CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, cart_id INT NOT NULL, amount INT, label VARCHAR(9) UNIQUE,"
                        + " FOREIGN KEY (cart_id) REFERENCES carts (id) ON DELETE CASCADE)",
                "CREATE TABLE notes (id INT PRIMARY KEY, cart_id INT NOT NULL, body VARCHAR(200))",
                "INSERT INTO carts (id) VALUES (1), (2), (3), (4), (5)",
                "INSERT INTO notes (id, cart_id) VALUES (1, 1), (2, 2)");
        log.delayApply();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "READ COMMITTED; UPDATE carts SET total = " + SUM + " WHERE id = 3; ok 1; 10",
                "READ COMMITTED; UPDATE carts SET total = 1 WHERE " + IS_EMPTY + "; ok 4; 7",
                "READ COMMITTED; UPDATE carts SET total = 1 WHERE id NOT IN (SELECT cart_id + 0 FROM items); ok 4; 7",
                "READ COMMITTED; DELETE FROM carts WHERE id NOT IN (SELECT cart_id + 0 FROM items); ok 4; 7",
                "READ COMMITTED; DELETE FROM carts WHERE SLEEP(0) = 0 AND id NOT IN (SELECT cart_id + 0 FROM items); ok 4; 7",
                "READ COMMITTED; INSERT INTO carts VALUES (3, 0) ON DUPLICATE KEY UPDATE total = " + SUM + "; ok 2; 10",
                "READ COMMITTED; DELETE carts FROM carts LEFT JOIN (SELECT cart_id FROM items GROUP BY cart_id) used"
                        + " ON cart_id = id WHERE cart_id IS NULL; ok 4; 7",
                "REPEATABLE READ; SELECT total, " + SUM + " FROM carts WHERE id = 3 FOR UPDATE; 7|10; 7",
                "REPEATABLE READ; SELECT SUM(total), SUM(" + SUM + ") FROM carts FOR UPDATE; 7|10; 7",
                "REPEATABLE READ; SELECT total, amount FROM carts LEFT JOIN items ON cart_id = carts.id WHERE carts.id = 3"
                        + " FOR UPDATE OF carts; 7|10; 7"
            })
    void seesCommitOfRowLockHolder(String isolation, String statement, String expected, String expectedTotal) {
        first.executeAll("BEGIN", "UPDATE carts SET total = 7 WHERE id = 3");
        second.executeAll("SET SESSION TRANSACTION ISOLATION LEVEL " + isolation, "BEGIN");
        var waiting = startWaitingStatement(statement);

        first.executeAll("INSERT INTO items (cart_id, amount) VALUES (3, 10)", "COMMIT");

        assertThat(getSummary(waiting)).isEqualTo(expected);
        assertThat(second.execute("SELECT total, amount FROM carts JOIN items ON cart_id = carts.id"))
                .isEqualTo(expectedTotal + "|10");
    }

    @Test
    void seesWriteThatWasAcknowledgedDuringWait() {
        first.executeAll("BEGIN", "SELECT id FROM carts WHERE id = 3 FOR UPDATE");
        second.executeAll(READ_COMMITTED);
        var waiting = startWaitingStatement("UPDATE carts SET total = (SELECT COUNT(*) FROM notes) WHERE id = 3");

        third.executeAll("INSERT INTO notes (id, cart_id) VALUES (3, 3)");
        first.executeAll("ROLLBACK");

        assertThat(getSummary(waiting)).isEqualTo("ok 1");
        assertThat(first.execute("SELECT total FROM carts WHERE id = 3")).isEqualTo("3");
    }

    @Test
    void seesCommitOfHolderOfUpgradedLock() {
        first.executeAll("BEGIN", "INSERT INTO items (cart_id, amount) VALUES (3, 100)");
        second.executeAll(READ_COMMITTED, "BEGIN", "INSERT INTO items (cart_id, amount) VALUES (3, 10)");
        var waiting = startWaitingStatement("UPDATE carts SET total = " + SUM + " WHERE id = 3");

        first.executeAll("COMMIT");

        assertThat(getSummary(waiting)).isEqualTo("ok 1");
        assertThat(second.execute("SELECT total FROM carts WHERE id = 3")).isEqualTo("110");
    }

    /** The locks show which rows the lookups have read. */
    @Test
    void readsOneDuplicateOrNullForEachOuterRow() {
        first.executeAll(
                "UPDATE carts SET total = id",
                "CREATE TABLE refs (id INT PRIMARY KEY, cart_id INT, KEY (cart_id))",
                "INSERT INTO refs VALUES " + formatRows(1, 100, "(%d, NULL)") + ", " + formatRows(101, 200, "(%d, 2)"));
        second.executeAll("BEGIN");

        assertThat(second.execute("DELETE FROM carts WHERE total IN (SELECT cart_id FROM refs) OR id = 5"))
                .isEqualTo("ok 2");
        assertThat(first.execute("SELECT COUNT(*) FROM refs FOR UPDATE SKIP LOCKED"))
                .isEqualTo("198");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "UPDATE (SELECT cart_id, COUNT(*) n FROM notes GROUP BY cart_id) counts STRAIGHT_JOIN carts ON id = cart_id SET total = n; 1, 2, 2",
                "UPDATE notes STRAIGHT_JOIN carts ON carts.id = cart_id SET total = 1; 1, 1, 1"
            })
    void seesRowsThatHolderAddsToEarlierTableOfJoin(String statement, String expectedTotals) {
        first.executeAll("BEGIN", "SELECT id FROM carts WHERE id = 2 FOR UPDATE");
        second.executeAll(READ_COMMITTED);
        var waiting = startWaitingStatement(statement);

        first.executeAll("INSERT INTO notes (id, cart_id) VALUES (0, 2), (-1, 3), (-2, 3)", "COMMIT");

        assertThat(getSummary(waiting)).isEqualTo("ok 3");
        assertThat(first.execute("SELECT total FROM carts WHERE id <= 3").replace(';', ','))
                .isEqualTo(expectedTotals);
    }

    @Test
    void seesCommitOfQueuedWriter() {
        TestSession writer = engine.openSession();
        first.executeAll("BEGIN", "SELECT id FROM carts WHERE id BETWEEN 2 AND 3 FOR SHARE");
        third.executeAll("BEGIN", "SELECT id FROM carts WHERE id BETWEEN 2 AND 3 FOR SHARE");
        var write = writer.startStatement(
                "UPDATE carts STRAIGHT_JOIN notes ON notes.id = carts.id SET total = 7, body = 'x' WHERE carts.id = 2");
        waitForState(4, "Waiting for range lock; blocked by 1,3");
        first.executeAll("COMMIT");
        // The writer gets its priority once its first blocker has ended.
        assertNoReply(write);
        second.executeAll(READ_COMMITTED);
        var repair = second.startStatement(
                "UPDATE carts SET total = 0 WHERE id IN (1, 2) AND total > (SELECT COUNT(body) * 7 FROM notes WHERE id = carts.id)");
        assertNoReply(repair);

        third.executeAll("COMMIT");

        assertThat(getSummary(write)).isEqualTo("ok 2");
        assertThat(getSummary(repair)).isEqualTo("ok 0");
    }

    @Test
    void keepsSnapshotOfEarlierStatement() {
        first.executeAll("BEGIN", "INSERT INTO items (cart_id, amount) VALUES (3, 10)");
        second.executeAll("BEGIN", "SELECT * FROM t");
        var waiting = startWaitingStatement("SELECT SUM(" + SUM + ") FROM carts FOR UPDATE");

        first.executeAll("COMMIT");

        assertThat(getSummary(waiting)).isEqualTo("0");
    }

    @Test
    void keepsLocksOfRestartedAutocommitStatement() {
        first.executeAll(
                "INSERT INTO items (cart_id) VALUES (1)", "BEGIN", "SELECT id FROM carts WHERE id = 3 FOR UPDATE");
        second.executeAll(READ_COMMITTED);
        var waiting = startWaitingStatement("SELECT id FROM carts WHERE " + IS_EMPTY + " FOR UPDATE");
        third.executeAll("BEGIN", "SELECT id FROM carts WHERE id = 1 FOR UPDATE");

        first.executeAll("INSERT INTO items (cart_id) VALUES (3)", "COMMIT");
        waitForState(2, "Waiting for row lock; blocked by 3");

        assertThat(first.execute("SELECT id FROM carts WHERE id = 4 FOR UPDATE NOWAIT"))
                .isEqualTo("error 3572");
        third.executeAll("COMMIT");
        assertThat(getSummary(waiting)).isEqualTo("2; 4; 5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"total + 1", "total + (SELECT MIN(id) FROM notes)"})
    void writesHotRowBeforeApply(String value) {
        first.executeAll("BEGIN", "UPDATE carts SET total = 7 WHERE id = 3");
        second.executeAll(READ_COMMITTED);
        var waiting = startWaitingStatement("UPDATE carts SET total = " + value + " WHERE id = 3");

        first.executeAll("COMMIT");

        assertThat(getSummary(waiting)).isEqualTo("ok 1");
        assertThat(log.getPendingCount()).isEqualTo(2);
        assertThat(first.execute("SELECT total FROM carts WHERE id = 3")).isEqualTo("8");
    }

    @ParameterizedTest
    @ValueSource(strings = {" ORDER BY total LIMIT 9", " ORDER BY total", " LIMIT 9", ""})
    void locksRowBeforeItsSubqueriesRun(String ending) {
        first.executeAll("BEGIN", "SELECT * FROM notes WHERE id = 1 FOR UPDATE");
        second.executeAll(READ_COMMITTED);
        var deletion = startWaitingStatement("DELETE FROM carts WHERE " + IS_EMPTY
                + " AND EXISTS (SELECT 1 FROM notes WHERE notes.id = carts.id)" + ending);

        var insertion = third.startStatement("INSERT INTO items (cart_id) VALUES (1)");
        waitForState(3, "Waiting for row lock; blocked by 2");
        first.executeAll("COMMIT");

        assertThat(getSummary(deletion)).isEqualTo("ok 2");
        assertThat(getSummary(insertion)).isEqualTo("error 1452");
    }

    @ParameterizedTest
    @CsvSource({"ORDER BY id + 0 DESC LIMIT 2, 2999; 3000", "LIMIT 2, 2; 3"})
    void keepsOnlyLocksOfSelectedRows(String ending, String expected) {
        first.executeAll(
                "INSERT INTO carts (id) VALUES " + formatRows(6, 3000, "(%d)"),
                "INSERT INTO items (cart_id) VALUES (1)");
        second.executeAll(READ_COMMITTED, "BEGIN");

        assertThat(second.execute("SELECT id FROM carts WHERE " + IS_EMPTY + " " + ending + " FOR UPDATE")
                        .split("; "))
                .containsExactlyInAnyOrder(expected.split("; "));
        assertThat(first.execute("SELECT COUNT(*) FROM carts FOR UPDATE SKIP LOCKED"))
                .isEqualTo("2998");
    }

    /** With 1,000 other rows, the changes overflow and the hash table is built again. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void findsRowsThatFollowHashTable(int otherRowCount) {
        first.executeAll("BEGIN", "SELECT id FROM carts WHERE id = 3 FOR UPDATE");
        second.executeAll(READ_COMMITTED);
        var deletion = startWaitingStatement("DELETE carts FROM " + UNINDEXED_JOIN + " WHERE notes.id IS NULL");

        third.executeAll(
                "INSERT INTO notes (id, cart_id) VALUES (5, 5), " + formatRows(10, 9 + otherRowCount, "(%d, 99)"),
                "BEGIN",
                "INSERT INTO notes (id, cart_id) VALUES (4, 4)",
                "ROLLBACK");
        first.executeAll("INSERT INTO notes (id, cart_id) VALUES (3, 3)", "COMMIT");

        assertThat(getSummary(deletion)).isEqualTo("ok 1");
        assertThat(first.execute("SELECT id FROM carts")).isEqualTo("1; 2; 3; 5");
    }

    @Test
    void joinsRowOnceThatWasWrittenDuringBuildOfHashTable() {
        first.executeAll("BEGIN", "SELECT id FROM carts WHERE id = 2 FOR UPDATE");
        second.executeAll(READ_COMMITTED);
        var query = startWaitingStatement(
                "SELECT carts.id, notes.id FROM " + UNINDEXED_JOIN + " WHERE carts.id < 4 FOR SHARE");
        third.executeAll("BEGIN", "INSERT INTO notes (id, cart_id) VALUES (3, 3)");
        first.executeAll("COMMIT");
        waitForState(2, "Waiting for row lock; blocked by 3");

        third.executeAll("UPDATE notes SET body = 'new' WHERE id = 3", "COMMIT");

        assertThat(getSummary(query)).isEqualTo("1|1; 2|2; 3|3");
    }

    @ParameterizedTest
    @CsvSource({
        "UPDATE carts SET total = 1, notes, ''",
        "SELECT id FROM carts, notes, FOR UPDATE",
        "SELECT id FROM carts, carts, FOR UPDATE"
    })
    void keepsLocksOfSubqueryAfterRepeatedScan(String start, String table, String ending) {
        String subquery = "SELECT 1 FROM " + table + " other WHERE other.id = 1 FOR UPDATE";
        second.executeAll(
                READ_COMMITTED, "BEGIN", start + " WHERE id IN (0, 2) AND EXISTS (" + subquery + ") " + ending);

        assertThat(first.execute(subquery + " NOWAIT")).isEqualTo("error 3572");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '"',
            value = {
                "UPDATE carts SET total = 1 WHERE id = 1; row; INSERT; ON DUPLICATE KEY UPDATE amount = 5",
                "SELECT id FROM items WHERE label BETWEEN 'a' AND 'c' FOR UPDATE; range; INSERT; ON DUPLICATE KEY UPDATE amount = 5",
                "UPDATE carts SET total = 1 WHERE id = 1; row; INSERT IGNORE; \"\"",
                "UPDATE carts SET total = 1 WHERE id = 1; row; INSERT; \"\"",
                "UPDATE carts SET total = 1 WHERE id = 1; row; REPLACE; \"\""
            })
    void generatesNewConsecutiveIdsIfOneIsTakenDuringWait(String blocker, String lockKind, String verb, String ending) {
        first.executeAll("BEGIN", blocker);
        var insertion =
                second.startStatement(verb + " INTO items (cart_id, label) VALUES (1, 'a'), (1, 'b') " + ending);
        waitForState(2, "Waiting for " + lockKind + " lock; blocked by 1");

        third.executeAll("INSERT INTO items VALUES (2, 2, 0, 'z')");
        first.executeAll("COMMIT");

        assertThat(getSummary(insertion)).isEqualTo("ok 2");
        assertThat(insertion.join().update().insertId()).isEqualTo(3);
        assertThat(first.execute("SELECT id, amount, label FROM items ORDER BY id"))
                .isEqualTo("2|0|z; 3|NULL|a; 4|NULL|b");
    }

    @Test
    void reportsTakenIdInStatementThatCannotRestart() {
        first.executeAll("BEGIN", "UPDATE carts SET total = 1 WHERE id = 1");
        var insertion = startWaitingStatement(
                "INSERT INTO items (cart_id) VALUES (@cart := 1) ON DUPLICATE KEY UPDATE amount = 5");

        third.executeAll("INSERT INTO items VALUES (1, 2, 0, 'z')");
        first.executeAll("COMMIT");

        assertThat(getSummary(insertion)).isEqualTo("error 1062");
        assertThat(first.execute("SELECT amount FROM items")).isEqualTo("0");
    }

    @ParameterizedTest
    @CsvSource({"PRIMARY KEY, true", "PRIMARY KEY, false", "KEY, true"})
    void generatesNewIdIfItIsTakenDuringDiskRead(String keyKind, boolean locksTable) {
        first.executeAll("CREATE TABLE cold (id INT AUTO_INCREMENT, cart_id INT, n INT, " + keyKind
                + " (id), FOREIGN KEY (cart_id) REFERENCES carts (id))");
        engine.getReader().enable();
        List<CompletableFuture<TestSession.Reply>> replies = new ArrayList<>();
        HeldReads reads = engine.getReader()
                .holdReads(() -> replies.add(second.startStatement(
                        "INSERT INTO cold (cart_id, n) VALUES (1, 1) ON DUPLICATE KEY UPDATE n = 1")));
        assertThat(reads.getCount()).isPositive();

        first.executeAll(
                locksTable ? "LOCK TABLES cold WRITE" : "DO 0", "INSERT INTO cold VALUES (1, 2, 2)", "UNLOCK TABLES");
        reads.completeReads();

        assertThat(getSummary(replies.getFirst())).isEqualTo("ok 1");
        assertThat(first.execute("SELECT id, n FROM cold ORDER BY id")).isEqualTo("1|2; 2|1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "reset", "close"})
    void seesLastWriteUnderTableLock(String ending) {
        first.executeAll("LOCK TABLES notes WRITE", "DELETE FROM notes");
        var query = second.startStatement("SELECT COUNT(*) FROM notes");
        waitForState(2, "Waiting for table metadata lock; blocked by 1");
        first.executeAll("INSERT INTO notes (id, cart_id) VALUES (7, 1)");

        switch (ending) {
            case "reset" -> first.updateSession(Session::reset);
            case "close" -> first.close();
            default -> first.executeAll(ending);
        }

        assertThat(getSummary(query)).isEqualTo("1");
    }

    @Test
    void keepsTimeOfItsStart() {
        first.executeAll("BEGIN", "SELECT id FROM carts WHERE id = 3 FOR UPDATE");
        var query = startWaitingStatement("SELECT CONCAT(NOW(6), id) FROM carts WHERE id = 3 FOR UPDATE");
        String timeDuringWait = first.execute("SELECT CONCAT(NOW(6), 9)");

        first.executeAll("COMMIT");

        assertThat(getSummary(query)).isLessThan(timeDuringWait);
    }

    /** Each read view checks the epoch, which lets the test write between the subquery's scan and the lock of cart 5. */
    @Test
    void seesWriteThatFollowsCachedSubqueryWithoutLockWait() {
        second.executeAll(READ_COMMITTED);
        AtomicBoolean isEnabled = new AtomicBoolean(true);
        log.setEpochReadAction(() -> {
            if (isEnabled.compareAndSet(true, false)) {
                boolean hasSelectedCart = first.execute("SELECT id FROM carts WHERE id = 3 FOR UPDATE NOWAIT")
                        .equals("error 3572");
                if (hasSelectedCart) {
                    first.executeAll("INSERT INTO notes (id, cart_id) VALUES (5, 5)");
                }
                isEnabled.set(!hasSelectedCart);
            }
        });

        String reply = second.execute(
                "DELETE FROM carts WHERE id IN (1, 3, 5) AND id + 0 NOT IN (SELECT cart_id FROM notes WHERE body IS NULL) LIMIT 9");

        assertThat(reply).isEqualTo("ok 1");
        assertThat(first.execute("SELECT id FROM carts")).isEqualTo("1; 2; 4; 5");
    }

    @Test
    void deletesRowWhileEachAttemptSelectsNewerOne() {
        AtomicInteger nextId = new AtomicInteger(10);

        String reply = executeWithWriteAtEachReadView(
                "DELETE FROM carts WHERE total < (SELECT COUNT(*) FROM notes) ORDER BY id DESC LIMIT 1", () -> {
                    int id = nextId.getAndIncrement();
                    first.executeAll(
                            "INSERT INTO carts (id) VALUES (%d)".formatted(id),
                            "INSERT INTO notes (id, cart_id) VALUES (%d, 1)".formatted(id));
                });

        assertThat(reply).isEqualTo("ok 1");
    }

    /** After each run of the subquery, the first matching cart gets a note unless it is locked. Cart 300 matches throughout. */
    @ParameterizedTest
    @ValueSource(strings = {"LIMIT 1", "ORDER BY total, id LIMIT 1"})
    void replacesSelectedRowThatNoLongerMatchesInLastAttempt(String ending) {
        String ids = IntStream.rangeClosed(6, 300).mapToObj(String::valueOf).collect(Collectors.joining(", "));
        first.executeAll(
                "INSERT INTO carts (id) VALUES (" + ids.replace(", ", "), (") + ")",
                "INSERT INTO notes (id, cart_id) VALUES (5, 5)");
        log.applyDelayedEntries();
        AtomicInteger nextId = new AtomicInteger(6);

        String reply = executeWithWriteAtEachReadView(
                "DELETE FROM carts WHERE id IN (1, %s) AND id + 0 NOT IN (SELECT cart_id FROM notes) %s"
                        .formatted(ids, ending),
                () -> {
                    int id = nextId.get();
                    if (isLocked("notes", id - 1) && !isLocked("carts", id)) {
                        first.executeAll("INSERT INTO notes (id, cart_id) VALUES (%d, %d)".formatted(id, id));
                        nextId.incrementAndGet();
                    }
                });

        assertThat(reply).isEqualTo("ok 1");
        assertThat(first.execute("SELECT COUNT(*) FROM notes WHERE cart_id NOT IN (SELECT id FROM carts)"))
                .isEqualTo("0");
    }

    private boolean isLocked(String table, int id) {
        return first.execute("SELECT id FROM %s WHERE id = %d FOR UPDATE NOWAIT".formatted(table, id))
                .equals("error 3572");
    }

    private String executeWithWriteAtEachReadView(String statement, Runnable write) {
        second.executeAll(READ_COMMITTED);
        AtomicBoolean isEnabled = new AtomicBoolean(true);
        log.setEpochReadAction(() -> {
            if (isEnabled.compareAndSet(true, false)) {
                write.run();
                isEnabled.set(true);
            }
        });
        String reply = second.execute(statement);
        log.setEpochReadAction(() -> {});
        return reply;
    }

    @Test
    void seesWritesOfNamedLockHolder() {
        first.executeAll("DO GET_LOCK('notes', 0)");
        second.executeAll("BEGIN");
        var query = second.startStatement("SELECT GET_LOCK('notes', 60), (SELECT COUNT(*) FROM notes)");
        assertNoReply(query);

        first.executeAll("INSERT INTO notes (id, cart_id) VALUES (7, 1)", "DO RELEASE_LOCK('notes')");

        assertThat(getSummary(query)).isEqualTo("1|3");
    }

    private CompletableFuture<TestSession.Reply> startWaitingStatement(String statement) {
        var reply = second.startStatement(statement);
        waitForState(2, "Waiting for row lock; blocked by 1");
        return reply;
    }

    private static String formatRows(int firstId, int lastId, String format) {
        return IntStream.rangeClosed(firstId, lastId)
                .mapToObj(format::formatted)
                .collect(Collectors.joining(", "));
    }
}
