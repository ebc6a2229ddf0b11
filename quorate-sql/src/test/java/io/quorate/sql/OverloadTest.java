package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.overload.AdmissionControl;
import io.quorate.sql.overload.BulkQueue;
import io.quorate.sql.overload.LoadShedder;
import io.quorate.testing.Polling;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which statements admission control refuses or delays. Its clock advances only on request. */
class OverloadTest extends EngineTestBase {
    private static final String REFUSED = "error 1637";
    private static final String PADDING = " /* " + "x".repeat(600_000) + " */";
    private static final int BULK_PERMIT_COUNT = 4;

    @Test
    void refusesNewWritesWithoutAnEffect() {
        overload(getControl().getWrites());
        long appliedIndex = engine.getStore().getAppliedIndex();

        assertThat(first.execute("INSERT INTO t (name) VALUES ('c')")).isEqualTo(REFUSED);
        assertThat(first.execute(first.prepare("DELETE FROM t WHERE id = ?"), 1L))
                .isEqualTo(REFUSED);
        assertThat(first.execute("SELECT id FROM t FOR UPDATE")).isEqualTo(REFUSED);

        assertThat(engine.getStore().getAppliedIndex()).isEqualTo(appliedIndex);
        assertThat(first.execute("SELECT id FROM t")).isEqualTo("1; 2");
        assertThat(getControl().isRefusing()).isTrue();
    }

    @Test
    void refusesReadsByTheirOwnLimit() {
        overload(getControl().getReads());

        assertThat(first.execute("SELECT id FROM t")).isEqualTo(REFUSED);
        assertThat(first.execute("DELETE FROM t WHERE id = 1")).isEqualTo("ok 1");
    }

    @Test
    void finishesTransactionsThatHaveBegun() {
        first.executeAll("BEGIN", "UPDATE t SET n = 1 WHERE id = 1");
        second.executeAll("SET autocommit = 0", "SET transaction_isolation = 'READ-COMMITTED'", "SELECT * FROM t");
        third.executeAll("START TRANSACTION WITH CONSISTENT SNAPSHOT");
        overloadAll();

        first.executeAll("UPDATE t SET n = 1 WHERE id = 2", "COMMIT");
        second.executeAll("INSERT INTO t VALUES (3, 'c', 1)", "COMMIT");

        assertThat(third.execute("SELECT SUM(n) FROM t")).isEqualTo("0");
        assertThat(first.execute("DELETE FROM t")).isEqualTo(REFUSED);
        assertThat(second.execute("DELETE FROM t")).isEqualTo(REFUSED);
    }

    @Test
    void keepsATransactionOpenWhoseFirstStatementIsRefused() {
        overloadAll();
        first.executeAll("BEGIN");
        assertThat(first.execute("DELETE FROM t")).isEqualTo(REFUSED);
        assertThat(first.execute("DELETE FROM t")).isEqualTo(REFUSED);

        engine.advanceAdmissionClock(Duration.ofSeconds(2));
        first.executeAll("DELETE FROM t", "ROLLBACK");

        assertThat(first.execute("SELECT id FROM t")).isEqualTo("1; 2");
    }

    @Test
    void admitsAdministrationAndTheStatementsOfADump() {
        overloadAll();

        engine.openSession()
                .executeAll(
                        "SELECT 1",
                        "SHOW PROCESSLIST",
                        "SELECT * FROM information_schema.processlist",
                        "KILL QUERY 2",
                        "CREATE TABLE u (id INT PRIMARY KEY)",
                        "INSERT INTO u VALUES (1)" + PADDING,
                        "LOCK TABLES u WRITE",
                        "INSERT INTO u VALUES (2)",
                        "UNLOCK TABLES");
    }

    @Test
    void refusesNothingAfterAPromotion() {
        overloadAll();
        engine.stepDown();
        log.startNextEpoch();
        recordBacklog(getControl().getWrites(), Duration.ofSeconds(14));

        assertThat(Stream.generate(getControl().getWrites()::tryAdmit).limit(1000))
                .containsOnly(true);
    }

    @Test
    void runsPointRequestsWhileBulkStatementsWaitForApply() {
        List<CompletableFuture<TestSession.Reply>> inserts = Stream.generate(this::startAcknowledgedBulkInsert)
                .limit(BULK_PERMIT_COUNT)
                .toList();
        assertThat(inserts).map(EngineTestBase::getSummary).containsOnly("ok 1");

        CompletableFuture<TestSession.Reply> waiting = first.startStatement("INSERT INTO t (n) VALUES (1)" + PADDING);
        CompletableFuture<TestSession.Reply> killed = second.startStatement("INSERT INTO t (n) VALUES (9)" + PADDING);
        BulkQueue queue = getControl().getBulkQueue();
        assertThat(queue.getWaiterCount()).isEqualTo(2);
        third.executeAll("KILL QUERY 2");
        assertThat(getSummary(killed)).isEqualTo("error 1317");
        CompletableFuture<TestSession.Reply> point = third.startStatement("UPDATE t SET n = 1 WHERE id = 1");
        Polling.waitUntil("the update is submitted", () -> log.getPendingCount() == BULK_PERMIT_COUNT + 1);

        log.resumeCommits();
        assertThat(List.of(waiting, point)).map(EngineTestBase::getSummary).containsOnly("ok 1");
        assertThat(first.execute("SELECT SUM(n) FROM t")).isEqualTo("6");
    }

    @Test
    void runsBulkStatementsWhileOthersWaitForALock() {
        first.executeAll("BEGIN", "UPDATE t SET n = 1 WHERE id = 1");
        List<CompletableFuture<TestSession.Reply>> blocked = Stream.generate(
                        () -> engine.openSession().startStatement("UPDATE t SET n = n + 1 WHERE id = 1" + PADDING))
                .limit(2 * BULK_PERMIT_COUNT)
                .toList();

        second.executeAll("UPDATE t SET n = 1 WHERE id = 2" + PADDING);

        first.executeAll("COMMIT" + PADDING);
        assertThat(blocked).map(EngineTestBase::getSummary).containsOnly("ok 1");
    }

    private CompletableFuture<TestSession.Reply> startAcknowledgedBulkInsert() {
        log.pauseCommits();
        int pendingCount = log.getPendingCount();
        CompletableFuture<TestSession.Reply> reply =
                engine.openSession().startStatement("INSERT INTO t (n) VALUES (1)" + PADDING);
        Polling.waitUntil("the insert is submitted", () -> log.getPendingCount() > pendingCount);
        log.acknowledgeLastEntry();
        reply.join();
        return reply;
    }

    private AdmissionControl getControl() {
        return engine.getEngine().getAdmissionControl();
    }

    private void overloadAll() {
        overload(getControl().getReads(), getControl().getWrites());
    }

    /** Reports a backlog until the shedders have limits, and uses up their admissions. */
    private void overload(LoadShedder... shedders) {
        for (int count = 0; count < 200; count++) {
            for (LoadShedder shedder : shedders) {
                recordSample(shedder);
            }
            engine.advanceAdmissionClock(Duration.ofMillis(100));
        }
        for (LoadShedder shedder : shedders) {
            recordSample(shedder);
            assertThat(shedder.tryAdmit()).isFalse();
        }
    }

    private void recordBacklog(LoadShedder shedder, Duration duration) {
        for (int count = 0; count < duration.toMillis() / 100; count++) {
            engine.advanceAdmissionClock(Duration.ofMillis(100));
            recordSample(shedder);
        }
    }

    private static void recordSample(LoadShedder shedder) {
        for (int count = 0; count < 500; count++) {
            shedder.tryAdmit();
            shedder.recordDelay(Duration.ofMillis(300).toNanos());
        }
    }
}
