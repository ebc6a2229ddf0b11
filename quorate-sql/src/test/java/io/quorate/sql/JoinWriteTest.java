package io.quorate.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.language.runtime.Role;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.transaction.TableHold;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The locks, privileges and cut-overs of an UPDATE or DELETE of a join. Table t is the target, and s is only read. */
class JoinWriteTest extends EngineTestBase {
    static final String[] WRITES = {
        "UPDATE s JOIN t ON t.id = s.t SET n = v WHERE s.id = 1", "DELETE t FROM s JOIN t ON t.id = s.t WHERE s.id = 1"
    };

    @BeforeEach
    void createSecondTable() {
        first.executeAll(
                "CREATE TABLE s (id INT PRIMARY KEY, t INT, v INT, KEY (t))",
                "INSERT INTO s VALUES (1, 1, 10), (2, 2, 20)");
    }

    @ParameterizedTest
    @FieldSource("WRITES")
    void locksTargetExclusivelyAndOtherTableShared(String write) {
        for (String isolation : List.of("REPEATABLE READ", "READ COMMITTED")) {
            first.executeAll("SET TRANSACTION ISOLATION LEVEL " + isolation, "BEGIN", write);
            assertThat(second.execute("SELECT id FROM t WHERE id = 1 FOR SHARE NOWAIT"))
                    .isEqualTo("error 3572");
            assertThat(second.execute("SELECT id FROM s WHERE id = 1 FOR UPDATE NOWAIT"))
                    .isEqualTo("error 3572");
            assertThat(second.execute("SELECT id FROM s WHERE id = 1 FOR SHARE NOWAIT"))
                    .isEqualTo("1");
            assertThat(second.execute("SELECT t.id FROM s JOIN t ON t.id = s.t WHERE s.id = 2 FOR UPDATE NOWAIT"))
                    .isEqualTo("2");
            first.executeAll("ROLLBACK");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE READ", "READ COMMITTED"})
    void usesRowsThatChangeWhileItWaits(String isolation) {
        second.executeAll("BEGIN", "UPDATE s SET v = 11 WHERE id = 1", "UPDATE t SET n = 100");
        first.executeAll("SET SESSION TRANSACTION ISOLATION LEVEL " + isolation);
        var update = first.startStatement("UPDATE s JOIN t ON t.id = s.t SET n = n + v");
        assertNoReply(update);
        second.executeAll("COMMIT");
        assertThat(getSummary(update)).isEqualTo("ok 2");
        assertThat(first.execute("SELECT n FROM t ORDER BY id")).isEqualTo("111; 120");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE READ", "READ COMMITTED"})
    void losesNoConcurrentIncrement(String isolation) {
        List<CompletableFuture<Long>> counts = Stream.of(first, second, third)
                .map(session -> CompletableFuture.supplyAsync(
                        () -> {
                            session.executeAll("SET SESSION TRANSACTION ISOLATION LEVEL " + isolation);
                            return IntStream.range(0, 100)
                                    .mapToObj(_ ->
                                            session.execute("UPDATE s JOIN t ON t.id = s.t SET n = n + 1, v = v - 1"))
                                    .filter("ok 4"::equals)
                                    .count();
                        },
                        task -> Thread.ofPlatform().start(task)))
                .toList();
        long count = counts.stream().mapToLong(CompletableFuture::join).sum();
        assertThat(count).isPositive();
        assertThat(first.execute("SELECT n, n + v FROM s JOIN t ON t.id = s.t ORDER BY s.id"))
                .isEqualTo(count + "|10; " + count + "|20");
    }

    @ParameterizedTest
    @FieldSource("WRITES")
    void needsWriterRoleWritableTransactionAndMajority(String write) {
        assertThat(engine.openSession(Role.READER).execute(write)).isEqualTo("error 1142");
        second.executeAll("START TRANSACTION READ ONLY");
        assertThat(second.execute(write)).isEqualTo("error 1792");
        engine.stepDown();
        assertThat(first.execute(write)).isEqualTo("error 1290");
    }

    @ParameterizedTest
    @FieldSource("WRITES")
    void needsWriteLockOnlyOfTarget(String write) {
        first.executeAll("LOCK TABLES t WRITE");
        assertThat(first.execute(write)).isEqualTo("error 1100");
        first.executeAll("LOCK TABLES t READ, s WRITE");
        assertThat(first.execute(write)).isEqualTo("error 1099");
        first.executeAll("LOCK TABLES t WRITE, s READ");
        assertThat(first.execute(write)).isEqualTo("ok 1");
    }

    @ParameterizedTest
    @FieldSource("WRITES")
    void waitsForReadLockOnlyOfTarget(String write) {
        second.executeAll("LOCK TABLES t READ");
        var reply = first.startStatement(write);
        assertNoReply(reply);
        second.executeAll("LOCK TABLES s READ");
        assertThat(getSummary(reply)).isEqualTo("ok 1");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "UPDATE s JOIN t ON t.id = s.t SET n = v WHERE s.id = 1; 1|a|10|NULL",
                "UPDATE s JOIN t ON t.id = s.t SET v = n + 5 WHERE s.id = 1; 1|a|0|NULL",
                "DELETE t FROM s JOIN t ON t.id = s.t WHERE s.id = 1; 2|b|0|NULL"
            })
    void waitsForCutOverOfAnyTable(String write, String expectedFirstRow) {
        CompletableFuture<TestSession.Reply> reply;
        try (TableHold hold = engine.holdWrites("t")) {
            hold.getDrained().join();
            reply = first.startStatement(write);
            assertNoReply(reply);
            log.replaceTable(addColumn(engine.getTable("t")));
        }
        assertThat(getSummary(reply)).isEqualTo("ok 1");
        assertThat(first.execute("SELECT * FROM t ORDER BY id LIMIT 1")).isEqualTo(expectedFirstRow);
    }

    @Test
    void plansPreparedStatementAgainAfterCutOver() {
        PreparedStatement update = first.prepare("UPDATE t JOIN s ON t.id = s.t SET v = v + ? WHERE t.id = 1");
        assertThat(first.execute(update, 1L)).isEqualTo("ok 1");
        cutOver(EngineTestBase::addColumn);
        assertThat(first.execute(update, 2L)).isEqualTo("ok 1");
        assertThat(first.execute("SELECT * FROM s")).isEqualTo("1|1|13; 2|2|20");
    }

    @Test
    void undoesAllTablesAfterError() {
        first.executeAll("BEGIN");
        assertThat(first.execute("UPDATE s STRAIGHT_JOIN t ON t.id = s.t SET v = 0, name = 'same'"))
                .isEqualTo("error 1062");
        assertThat(first.execute("SELECT v, name FROM s JOIN t ON t.id = s.t ORDER BY v"))
                .isEqualTo("10|a; 20|b");
    }

    @Test
    void deletesChildrenFirstInInnerJoin() {
        engine.raiseGroupVersion();
        first.executeAll(
                "CREATE TABLE child (id INT PRIMARY KEY, t INT, FOREIGN KEY (t) REFERENCES t (id))",
                "INSERT INTO child VALUES (1, 1), (2, 1)");
        assertThat(first.execute("DELETE t, child FROM t JOIN child ON child.t = t.id WHERE t.id = 1"))
                .isEqualTo("ok 3");
    }

    @Test
    void endsWhenKilled() {
        String tables = IntStream.range(0, 40).mapToObj(index -> "s s" + index).collect(joining(", "));
        var update = first.startStatement("UPDATE t, " + tables + " SET n = 1");
        assertNoReply(update);
        second.executeAll("KILL QUERY 1");
        assertThat(getSummary(update)).isEqualTo("error 1317");
        assertThat(first.execute("SELECT SUM(n) FROM t")).isEqualTo("0");
    }

    @Test
    void explainsLocksOfEachTable() {
        assertThat(first.execute("EXPLAIN FORMAT=TREE " + WRITES[0]))
                .contains("on s using PRIMARY, with shared locks", "on t using PRIMARY, with exclusive locks");
    }
}
