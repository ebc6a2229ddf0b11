package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.api.Session;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs conflicting sessions while commits are batched, the layout changes and the primary steps down. */
class ConcurrentWriteTest extends EngineTestBase {
    private static final int SESSION_COUNT = 8;
    private static final int OPERATION_COUNT = 1500;
    private static final int KEY_COUNT = 6;

    @Test
    void appliesEveryAcknowledgedIncrementOnce() throws Exception {
        AtomicInteger acknowledgedCount = new AtomicInteger();
        List<String> statements = List.of(
                "UPDATE t SET n = n + 1 WHERE id = 1",
                "UPDATE t SET n = n + 1 WHERE name = 'a'",
                "UPDATE t SET n = n + 1 WHERE id < 2",
                "INSERT INTO t (name) VALUES ('a') ON DUPLICATE KEY UPDATE n = n + 1");
        runSessions((session, random) -> {
            String reply = session.execute(statements.get(random.nextInt(statements.size())));
            // TestLog never commits an entry whose outcome it reports as unknown.
            assertThat(reply).isIn("ok 1", "ok 2", "error 1290", "error 1180");
            acknowledgedCount.addAndGet(reply.startsWith("ok") ? 1 : 0);
        });
        assertThat(acknowledgedCount.get()).isGreaterThan(OPERATION_COUNT);
        assertThat(first.execute("SELECT n FROM t FORCE INDEX (n) WHERE n > 0"))
                .isEqualTo(acknowledgedCount.toString());
    }

    @Test
    void keepsUniqueKeysUniqueAndIndexesComplete() throws Exception {
        List<String> templates = List.of(
                "INSERT INTO t (id, name) VALUES (%d, '%d')",
                "REPLACE INTO t (id, name) VALUES (%d, '%d')",
                "UPDATE t SET name = '%d' WHERE id = %d",
                "UPDATE t SET id = %d WHERE name = '%d'",
                "DELETE FROM t WHERE id = %d AND name > '%d'",
                "INSERT INTO t (id, name) VALUES (%d, '%d') ON DUPLICATE KEY UPDATE name = VALUES(name)");
        runSessions((session, random) -> {
            String statement = templates
                    .get(random.nextInt(templates.size()))
                    .formatted(1 + random.nextInt(KEY_COUNT), random.nextInt(KEY_COUNT));
            assertThat(session.execute(statement)).matches("ok \\d|error (1062|1213|1290|1180)");
            assertThat(session.execute("SELECT COUNT(*) - COUNT(DISTINCT name) FROM t"))
                    .isIn("0", "error 1290");
        });
        assertThat(first.execute("SELECT id, name FROM t FORCE INDEX (name) ORDER BY name"))
                .isNotEmpty()
                .isEqualTo(first.execute("SELECT id, name FROM t USE INDEX () ORDER BY name"));
    }

    @Test
    void keepsSumOfTransfersConstant() throws Exception {
        first.executeAll("INSERT INTO t (n) VALUES (0), (0), (0), (0)");
        runSessions((session, random) -> {
            session.executeAll("BEGIN");
            boolean complete = Stream.of("+", "-")
                    .allMatch(sign -> session.execute("UPDATE t SET n = n %s 1 WHERE id = %d"
                                    .formatted(sign, 1 + random.nextInt(KEY_COUNT)))
                            .equals("ok 1"));
            assertThat(session.execute(complete ? "COMMIT" : "ROLLBACK")).matches("ok 0|error (1213|1290|1180)");
            assertThat(session.execute("SELECT SUM(n) FROM t" + (random.nextInt(10) == 0 ? " FOR SHARE" : "")))
                    .isIn("0", "error 1290", "error 1213");
        });
        assertThat(first.execute("SELECT SUM(n), SUM(ABS(n)) > 0 FROM t")).isEqualTo("0|1");
    }

    /** Rows move between groups and keys, and every read of a locked group repeats until its transaction ends. */
    @Test
    void repeatsLockingReadsOfRanges() throws Exception {
        List<String> writes = List.of(
                "REPLACE INTO t (id, n) VALUES (%d, %d)",
                "UPDATE t SET n = %d WHERE id = %d",
                "UPDATE t SET id = %d WHERE n = %d ORDER BY id DESC LIMIT 1",
                "UPDATE t SET n = %d WHERE n = %d",
                "DELETE FROM t WHERE id > %d AND n = %d");
        AtomicInteger comparedCount = new AtomicInteger();
        runSessions((session, random) -> {
            if (random.nextInt(4) > 0) {
                String write = writes.get(random.nextInt(writes.size()))
                        .formatted(1 + random.nextInt(KEY_COUNT), 1 + random.nextInt(KEY_COUNT));
                assertThat(session.execute(write)).matches("ok \\d|error (1062|1213|1290|1180)");
                return;
            }
            String read = "SELECT id FROM t WHERE n = %d ORDER BY id FOR %s"
                    .formatted(1 + random.nextInt(KEY_COUNT), random.nextBoolean() ? "SHARE" : "UPDATE");
            session.execute("BEGIN");
            String rows = session.execute(read);
            String repeated = session.callSession(Session::isInTransaction) ? session.execute(read) : "error 1213";
            if (!rows.matches("error (1213|1290)") && !repeated.matches("error (1213|1290)")) {
                assertThat(repeated).doesNotStartWith("error").isEqualTo(rows);
                comparedCount.incrementAndGet();
            }
            session.executeAll("ROLLBACK");
        });
        assertThat(comparedCount.get()).isGreaterThan(OPERATION_COUNT);
    }

    private void runSessions(BiConsumer<TestSession, Random> operation) throws Exception {
        log.pauseCommits();
        try (ExecutorService clients = Executors.newFixedThreadPool(SESSION_COUNT)) {
            CompletableFuture<?> finished = CompletableFuture.allOf(IntStream.range(0, SESSION_COUNT)
                    .mapToObj(seed -> CompletableFuture.runAsync(
                            () -> {
                                TestSession session = engine.openSession();
                                Random random = new Random(seed);
                                try {
                                    IntStream.range(0, OPERATION_COUNT).forEach(_ -> operation.accept(session, random));
                                } finally {
                                    session.close();
                                }
                            },
                            clients))
                    .toArray(CompletableFuture[]::new));
            for (int round = 1; !finished.isDone(); round++) {
                LockSupport.parkNanos(200_000);
                runLogRound(round);
            }
            finished.get();
        }
    }

    private void runLogRound(int round) {
        if (round % 200 == 0) {
            engine.stepDown();
            log.startNextEpoch();
        } else if (round % 200 == 100) {
            log.resumeCommits();
            cutOver(table -> table.columns().size() > 3
                    ? table.withColumns(table.columns().subList(0, 3))
                    : addColumn(table));
            log.pauseCommits();
        } else if (round % 50 == 25) {
            log.resumeCommits();
            changeMetadata(table -> table.columns().size() > 3 ? table : addColumn(table));
            log.pauseCommits();
        }
        log.commitPendingEntries();
    }
}
