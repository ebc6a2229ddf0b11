package io.quorate.node.migration;

import static io.quorate.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.TestEngine;
import io.quorate.sql.TestSession;
import io.quorate.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
                    .runWithWritesHeld(List.of(tableId), () -> CompletableFuture.completedFuture(null));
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
    void staysShortAfterRepeatedExpiries() {
        HoldLimit limit = new HoldLimit();
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        assertThat(limit.limitWait(stalled).join()).isFalse();
        assertThat(limit.limitWait(stalled).join()).isFalse();

        long startNanos = System.nanoTime();
        assertThat(limit.limitWait(stalled).join()).isFalse();
        Duration holdTime = Duration.ofNanos(System.nanoTime() - startNanos);

        ExpectedFailure.assertStillFails(
                "bug-write-hold-doubles", () -> assertThat(holdTime).isLessThan(Duration.ofMillis(1500)));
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
