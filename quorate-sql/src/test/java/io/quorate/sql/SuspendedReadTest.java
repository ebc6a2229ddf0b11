package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.SuspendingReader.HeldReads;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that wait for asynchronous reads, and what other sessions do meanwhile. */
class SuspendedReadTest extends EngineTestBase {
    private SuspendingReader reader;

    private record Suspended(CompletableFuture<TestSession.Reply> reply, HeldReads reads) {
        String resume() {
            reads.completeReads();
            return getSummary(reply);
        }
    }

    @BeforeEach
    void suspendReads() {
        reader = engine.getReader();
        reader.enable();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "SELECT name FROM t WHERE id = 2;b;1",
                "SELECT name FROM t WHERE id = 3;'';1",
                "SELECT n FROM t WHERE name = 'b';0;2",
                "SELECT SUM(n) FROM t WHERE name IN ('a', 'b', 'c');0;5",
                "SELECT MAX(name) FROM t WHERE n = 0;b;3",
                "SELECT name FROM t WHERE n = 0 ORDER BY id DESC LIMIT 1;b;2",
                "UPDATE t SET n = 1 WHERE id = 1;ok 1;1",
                "UPDATE t SET name = 'c' WHERE name = 'a';ok 1;3",
                "DELETE FROM t WHERE id = 1;ok 1;1",
                "INSERT INTO t (name) VALUES ('c');ok 1;2",
                "INSERT INTO t (name) VALUES ('a');error 1062;2"
            })
    void readsEachKeyOnceWithoutAWorker(String statement, String expectedReply, int expectedReadCount) {
        int initialReadCount = reader.getReadCount();
        // A closed engine refuses every move to a worker.
        engine.getEngine().close();

        assertThat(first.execute(statement)).isEqualTo(expectedReply);
        assertThat(reader.getReadCount() - initialReadCount).isEqualTo(expectedReadCount);
    }

    @Test
    void fetchesTheRowsOfAListTogether() {
        Suspended query = suspend(first, "SELECT name FROM t WHERE id IN (1, 2, 3)");

        assertThat(query.reads().getCount()).isEqualTo(3);
        assertThat(query.resume()).isEqualTo("a; b");
    }

    @Test
    void fetchesTheRowsOfARangeTogetherFromTheSnapshotOfItsEntries() {
        Suspended query = suspend(first, "SELECT name FROM t WHERE n = 0");
        second.executeAll("DELETE FROM t WHERE id = 1", "UPDATE t SET name = 'c' WHERE id = 2");

        HeldReads rows = reader.holdReads(() -> {
            query.reads().completeReads();
            first.updateSession(_ -> {});
        });
        rows.completeReads();

        assertThat(rows.getCount()).isEqualTo(2);
        assertThat(getSummary(query.reply())).isEqualTo("a; b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DO 0", "BEGIN"})
    void ignoresAFetchedRowThatWasWrittenDuringTheRead(String start) {
        first.executeAll(start);
        Suspended update = suspend(first, "UPDATE t SET n = n + 1 WHERE id = 1");
        second.executeAll("UPDATE t SET n = n + 10 WHERE id = 1");

        assertThat(update.resume()).isEqualTo("ok 1");
        assertThat(first.execute("SELECT n FROM t WHERE id = 1")).isEqualTo("11");
    }

    @Test
    void findsADuplicateThatWasInsertedDuringTheUniqueCheck() {
        first.executeAll("BEGIN", "SELECT * FROM t WHERE id = 1 FOR UPDATE");
        Suspended update = suspend(first, "UPDATE t SET name = 'c' WHERE id = 1");
        second.executeAll("INSERT INTO t (name) VALUES ('c')");

        assertThat(update.resume()).isEqualTo("error 1062");
    }

    @Test
    void ignoresAFetchedRowOfAnEarlierEpoch() {
        Suspended update = suspend(first, "UPDATE t SET n = n + 1 WHERE id = 1");
        engine.stepDown();
        log.startNextEpoch();
        engine.openSession().executeAll("UPDATE t SET n = n + 10 WHERE id = 1");

        String reply = update.resume();

        assertThat(reply + ", " + engine.openSession().execute("SELECT n FROM t WHERE id = 1"))
                .isIn("ok 1, 11", "error 1290, 10");
    }

    @Test
    void keepsGeneratedIdsWhileOtherInsertsPass() {
        Suspended insert = suspend(first, "INSERT INTO t (name) VALUES ('c'), ('d')");
        second.executeAll("INSERT INTO t (name) VALUES ('e')");

        assertThat(insert.resume()).isEqualTo("ok 2");
        assertThat(first.execute("SELECT id, name FROM t WHERE id > 2")).isEqualTo("3|c; 4|d; 5|e");
        assertThat(first.execute("SELECT LAST_INSERT_ID()")).isEqualTo("3");
    }

    @Test
    void generatesNewIdsForATableThatWasTruncatedDuringTheRead() {
        Suspended insert = suspend(first, "INSERT INTO t (name) VALUES ('a')");
        second.executeAll("TRUNCATE TABLE t");

        assertThat(insert.resume()).isEqualTo("ok 1");
        assertThat(first.execute("SELECT id, name FROM t")).isEqualTo("1|a");
    }

    @Test
    void recordsEachEffectOnce() {
        first.executeAll("SET @count = 0", "BEGIN");

        assertThat(first.execute("UPDATE IGNORE t SET n = n + 1 + name, name = CONCAT(name, 'x') WHERE id IN (1, 2)"))
                .isEqualTo("ok 2");
        String warningCount = first.execute("SELECT @@warning_count");

        assertThat(warningCount).isEqualTo("2");
        assertThat(first.execute("SELECT name, n, @count := @count + 1 FROM t WHERE id IN (1, 2)"))
                .isEqualTo("ax|1|1; bx|1|2");
    }

    @Test
    void showsTheNewLayoutAfterACutOverDuringTheRead() {
        Suspended query = suspend(first, "SELECT * FROM t WHERE id = 1");
        Suspended update = suspend(third, "UPDATE t SET n = n + 1 WHERE id = 2");
        cutOver(EngineTestBase::addColumn);
        String addedColumn = engine.getTable("t").columns().getLast().name();
        second.executeAll("UPDATE t SET n = 5, " + addedColumn + " = 7");

        assertThat(query.resume()).isEqualTo("1|a|5|7");
        assertThat(update.resume()).isEqualTo("ok 1");
        assertThat(second.execute("SELECT * FROM t WHERE id = 2")).isEqualTo("2|b|6|7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM t WHERE id = 1", "UPDATE t SET n = 1 WHERE id = 1"})
    void killsAStatementWhoseReadNeverCompletes(String statement) {
        Suspended suspended = suspend(first, statement);

        third.executeAll("KILL QUERY 1");

        assertThat(getSummary(suspended.reply())).isEqualTo("error 1317");
        suspended.reads().completeReads();
        assertThat(first.execute("SELECT n FROM t WHERE id = 1 FOR UPDATE")).isEqualTo("0");
    }

    @Test
    void timesOutAQueryWhoseReadNeverCompletes() {
        first.executeAll("SET max_execution_time = 20");

        assertThat(getSummary(suspend(first, "SELECT * FROM t WHERE id = 1").reply()))
                .isEqualTo("error 3024");
    }

    @Test
    void releasesTheLocksOfASessionThatDisconnectsDuringARead() {
        first.executeAll("BEGIN", "UPDATE t SET n = 1 WHERE id = 1");
        suspend(first, "UPDATE t SET n = 1 WHERE id = 2");

        first.close();

        assertThat(second.execute("SELECT SUM(n) FROM t FOR UPDATE")).isEqualTo("0");
    }

    @Test
    void repeatsAFailedReadOnAWorker() {
        reader.failReads();

        assertThat(first.execute("INSERT INTO t (name) VALUES ('c')")).isEqualTo("ok 1");
        assertThat(first.execute("SELECT id, n FROM t WHERE name = 'c'")).isEqualTo("3|NULL");
    }

    @Test
    void stopsWaitingForKeysThatDifferInEachAttempt() {
        first.executeAll("CREATE TABLE u (id CHAR(36) PRIMARY KEY)");
        int initialReadCount = reader.getReadCount();

        assertThat(first.execute("INSERT INTO u VALUES (UUID())")).isEqualTo("ok 1");
        assertThat(reader.getReadCount() - initialReadCount).isEqualTo(2);
    }

    @Test
    void movesToAWorkerInsteadOfRetainingLargeRows() {
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, body MEDIUMTEXT)",
                "INSERT INTO u VALUES (1, REPEAT('x', 400000)), (2, REPEAT('x', 400000)), (3, REPEAT('x', 400000))");
        String query = "SELECT COUNT(body) FROM u WHERE id IN (1, 2, 3)";
        assertThat(first.execute(query)).isEqualTo("3");

        engine.getEngine().close();

        assertThat(first.execute(query)).isEqualTo("error 1053");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void returnsTheSameRangesAsABlockingRead(long seed) {
        Random random = new Random(seed);
        first.executeAll(
                IntStream.range(3, 300)
                        .mapToObj(id ->
                                "(%d, '%d', %d)".formatted(id, random.nextInt(1000) * 1000 + id, random.nextInt(20)))
                        .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")),
                "BEGIN",
                "DELETE FROM t WHERE id % 11 = 0",
                "UPDATE t SET n = n + 1 WHERE id % 7 = 0");
        for (int i = 0; i < 200; i++) {
            String column = random.nextBoolean() ? "n" : "id";
            String direction = random.nextBoolean() ? "ASC" : "DESC";
            int start = random.nextInt(column.equals("n") ? 20 : 300);
            String query = "SELECT * FROM t WHERE %s BETWEEN %d AND %d AND id %% %d = 0 ORDER BY %s %s, id %s LIMIT %d"
                    .formatted(
                            column,
                            start,
                            start + random.nextInt(column.equals("n") ? 10 : 150),
                            1 + random.nextInt(9),
                            column,
                            direction,
                            direction,
                            1 << random.nextInt(9));

            assertThat(first.execute(query)).as(query).isEqualTo(first.execute(query + " FOR UPDATE"));
        }
    }

    private Suspended suspend(TestSession session, String statement) {
        List<CompletableFuture<TestSession.Reply>> replies = new ArrayList<>();
        HeldReads reads = reader.holdReads(() -> replies.add(session.startStatement(statement)));
        assertThat(reads.getCount()).as("pending reads of " + statement).isPositive();
        return new Suspended(replies.getFirst(), reads);
    }
}
