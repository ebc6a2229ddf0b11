package io.quorate.node.migration;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.MigrationPlan;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.TestEngine;
import io.quorate.sql.TestSession;
import io.quorate.transaction.TableHold;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteHoldTest {
    @Test
    void beginsOnlyAfterALargeTransactionIsApplied(@TempDir Path directory) {
        try (TestEngine engine = new TestEngine(directory)) {
            TestSession large = engine.openSession();
            large.executeAll("CREATE TABLE t (id INT PRIMARY KEY, content LONGBLOB)");
            long tableId = engine.getStore().getCatalog().getTable("test", "t").id();
            engine.getLog().pauseCommits();
            var largeReply =
                    large.startStatement("INSERT INTO t VALUES (1, REPEAT('a', 5000000)), (2, REPEAT('b', 5000000))");
            waitUntil("the large entry is submitted", () -> engine.getLog().getPendingCount() == 1);

            CompletableFuture<Void> change = new EntryCommitter(engine.getLog(), engine::getEngine)
                    .runWithWritesHeld(tableId, drained -> drained.thenRun(() -> {}));
            var smallReply = engine.openSession().startStatement("INSERT INTO t VALUES (3, '')");
            waitUntil("the small entry is submitted", () -> engine.getLog().getPendingCount() == 2);

            assertThat(change).isNotDone();
            engine.getLog().resumeCommits();
            change.join();
            assertThat(largeReply.join().getSummary()).isEqualTo("ok 2");
            assertThat(smallReply.join().getSummary()).isEqualTo("ok 1");
            assertThat(large.execute("DELETE FROM t")).isEqualTo("ok 3");
        }
    }

    @Test
    void letsAPipelinedCutOverFollowWritesThatAreNotCommittedYet(@TempDir Path directory) {
        try (TestEngine engine = new TestEngine(directory)) {
            engine.openSession().executeAll("CREATE TABLE t (id INT PRIMARY KEY)");
            engine.getLog().pauseCommits();
            var earlierReply = engine.openSession().startStatement("INSERT INTO t VALUES (1)");
            waitUntil("the earlier entry is submitted", () -> engine.getLog().getPendingCount() == 1);
            CompletableFuture<Boolean> actionStart = new CompletableFuture<>();

            CompletableFuture<Void> cutOver = new EntryCommitter(engine.getLog(), engine::getEngine)
                    .runPipelinedCutOver(
                            createPlan(engine), submitted -> submitted.thenRun(() -> actionStart.complete(true)));

            waitUntil("the cut-over may append its entry", actionStart::isDone);
            assertThat(cutOver).isNotDone();
            assertThat(engine.getEngine().hasTableHolds()).isTrue();
            engine.getLog().resumeCommits();
            cutOver.join();
            assertThat(earlierReply.join().getSummary()).isEqualTo("ok 1");
            assertThat(engine.getEngine().hasTableHolds()).isFalse();
        }
    }

    @Test
    void abortsAnOpenTransactionBeforeAPipelinedCutOverAppendsItsEntry(@TempDir Path directory) {
        try (TestEngine engine = new TestEngine(directory)) {
            TestSession open = engine.openSession();
            open.executeAll("CREATE TABLE t (id INT PRIMARY KEY)", "BEGIN", "INSERT INTO t VALUES (1)");
            long tableId = engine.getStore().getCatalog().getTable("test", "t").id();

            try (TableHold hold = engine.getEngine().holdWrites(tableId)) {
                hold.getSubmitted().join();

                assertThat(open.execute("COMMIT")).contains("1213");
            }
        }
    }

    private static MigrationPlan createPlan(TestEngine engine) {
        TableDefinition table = engine.getStore().getCatalog().getTable("test", "t");
        return new MigrationPlan(1, table, new TableChange(table, table).planTarget(true), 0);
    }

    @Test
    void staysShortAfterRepeatedExpiries() {
        HoldLimit limit = new HoldLimit();
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        assertThat(limit.limitWait(stalled).join()).isFalse();
        assertThat(limit.limitWait(stalled).join()).isFalse();

        long startNanos = System.nanoTime();
        assertThat(limit.limitWait(stalled).join()).isFalse();
        Duration holdTime = Duration.ofNanos(System.nanoTime() - startNanos);

        assertThat(holdTime).isLessThan(Duration.ofMillis(1500));
    }

    @Test
    void beginsAfterAStallHasEndedAndIsNotExtendedByIt() {
        HoldLimit limit = createExpiredLimit();
        CompletableFuture<Boolean> stall = new CompletableFuture<>();
        AtomicInteger probeCount = new AtomicInteger();

        CompletableFuture<Boolean> mayHold = limit.prepareHold(
                () -> probeCount.incrementAndGet() == 3 ? stall : CompletableFuture.completedFuture(true));
        assertThat(mayHold).isNotDone();
        stall.completeOnTimeout(true, 1, TimeUnit.SECONDS);

        assertThat(mayHold.join()).isTrue();
        assertThat(limit.limitWait(completeAfterMillis(2000)).join()).isFalse();
    }

    @Test
    void coversALatencyThatEveryCommitHas() {
        HoldLimit limit = createExpiredLimit();

        assertThat(limit.prepareHold(() -> completeAfterMillis(700)).join()).isTrue();

        assertThat(limit.limitWait(completeAfterMillis(700)).join()).isTrue();
    }

    @Test
    void atMostDoublesAfterEachExpiry() {
        HoldLimit limit = createExpiredLimit();
        assertThat(limit.prepareHold(() -> completeAfterMillis(600)).join()).isTrue();
        CompletableFuture<Boolean> commit = new CompletableFuture<>();

        CompletableFuture<Boolean> readiness = limit.limitWait(commit);
        commit.completeOnTimeout(true, 1600, TimeUnit.MILLISECONDS);

        assertThat(readiness.join()).isFalse();
    }

    @Test
    void doesNotBeginAfterAStepDownDuringTheMeasurement() {
        HoldLimit limit = createExpiredLimit();
        CompletableFuture<Boolean> mayHold = limit.prepareHold(CompletableFuture::new);

        limit.cancelWaits();

        assertThat(mayHold).isCompletedWithValue(false);
    }

    @Test
    void awaitsEarlierCommitsWithoutDelayingLaterOnes(@TempDir Path directory) {
        try (TestEngine engine = new TestEngine(directory)) {
            engine.openSession().executeAll("CREATE TABLE t (id INT PRIMARY KEY)");
            long tableId = engine.getStore().getCatalog().getTable("test", "t").id();
            TestSession open = engine.openSession();
            open.executeAll("BEGIN", "INSERT INTO t VALUES (1)");
            engine.getLog().pauseCommits();
            var earlierReply = engine.openSession().startStatement("INSERT INTO t VALUES (2)");
            waitUntil("the earlier entry is submitted", () -> engine.getLog().getPendingCount() == 1);

            CompletableFuture<Void> barrier = engine.getEngine().awaitCommits(tableId);
            var laterReply = engine.openSession().startStatement("INSERT INTO t VALUES (3)");
            waitUntil("the later entry is submitted", () -> engine.getLog().getPendingCount() == 2);

            assertThat(barrier).isNotDone();
            engine.getLog().resumeCommits();
            barrier.join();
            assertThat(earlierReply.join().getSummary()).isEqualTo("ok 1");
            assertThat(laterReply.join().getSummary()).isEqualTo("ok 1");
            assertThat(engine.getEngine().hasTableHolds()).isFalse();
            open.executeAll("COMMIT");
        }
    }

    private static HoldLimit createExpiredLimit() {
        HoldLimit limit = new HoldLimit();
        assertThat(limit.limitWait(new CompletableFuture<>()).join()).isFalse();
        return limit;
    }

    private static CompletableFuture<Boolean> completeAfterMillis(long millis) {
        return new CompletableFuture<Boolean>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS);
    }

    @Test
    void endsAtItsLimitAndAtOnceAfterAStepDown() {
        HoldLimit limit = new HoldLimit();
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        assertThat(limit.limitWait(stalled).join()).isFalse();

        CompletableFuture<Boolean> readiness = limit.limitWait(stalled);
        limit.cancelWaits();

        assertThat(readiness).isCompletedWithValue(false);
        assertThat(limit.limitWait(stalled)).isCompletedWithValue(false);
    }
}
