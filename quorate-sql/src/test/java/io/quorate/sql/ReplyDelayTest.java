package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.store.Batch;
import io.quorate.store.CaptureHook;
import io.quorate.store.ReplyBarrier;
import io.quorate.testing.Polling;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks commits to a table whose build slows its writers. */
class ReplyDelayTest extends EngineTestBase {
    @Test
    void answersCommitAfterItsDelay() {
        Duration delay = Duration.ofMillis(300);
        delayNextReply(delay);
        long startNanos = System.nanoTime();

        first.executeAll("UPDATE t SET n = 1");

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(delay);
    }

    @Test
    void holdsNeitherRowsNorTableDuringDelay() {
        delayNextReply(Duration.ofHours(1));
        CompletableFuture<TestSession.Reply> reply = first.startStatement("UPDATE t SET n = 1");
        Polling.waitUntil(
                "the update is applied",
                () -> second.execute("SELECT SUM(n) FROM t").equals("2"));

        second.executeAll("UPDATE t SET n = n + 1", "LOCK TABLES t WRITE", "UNLOCK TABLES");

        assertThat(second.execute("SELECT SUM(n) FROM t")).isEqualTo("4");
        assertNoReply(reply);
    }

    @Test
    void endsDelayAtStepDown() {
        delayNextReply(Duration.ofHours(1));
        CompletableFuture<TestSession.Reply> reply = first.startStatement("UPDATE t SET n = 1");
        Polling.waitUntil(
                "the update is applied",
                () -> second.execute("SELECT SUM(n) FROM t").equals("2"));

        engine.stepDown();

        assertThat(reply.thenApply(TestSession.Reply::getSummary))
                .succeedsWithin(Duration.ofSeconds(20))
                .isEqualTo("ok 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersAppliedCommitAtTheReleaseOfItsBarrierOrAtStepDown(boolean stepsDown) {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        CompletableFuture<Long> unappliedChangeCount = new CompletableFuture<>();
        engine.getStore().getApplier().setCaptureHook(engine.getTable("t").id(), new CaptureHook() {
            private final AtomicLong capturedCount = new AtomicLong();

            @Override
            public void captureChange(Batch batch, byte[] primaryKey, byte[] before, byte[] after) {
                capturedCount.incrementAndGet();
            }

            @Override
            public ReplyBarrier createReplyBarrier(int changeCount) {
                return () -> {
                    unappliedChangeCount.complete(changeCount - capturedCount.get());
                    return release;
                };
            }
        });
        CompletableFuture<TestSession.Reply> reply = first.startStatement("UPDATE t SET n = 1");
        assertThat(unappliedChangeCount).succeedsWithin(Duration.ofSeconds(20)).isEqualTo(0L);
        second.executeAll("LOCK TABLES t WRITE", "UNLOCK TABLES");
        assertNoReply(reply);

        if (stepsDown) {
            engine.stepDown();
        } else {
            release.complete(true);
        }

        assertThat(reply.thenApply(TestSession.Reply::getSummary))
                .succeedsWithin(Duration.ofSeconds(20))
                .isEqualTo("ok 2");
    }

    private void delayNextReply(Duration delay) {
        AtomicLong delayNanos = new AtomicLong(delay.toNanos());
        engine.getStore().getApplier().setCaptureHook(engine.getTable("t").id(), new CaptureHook() {
            @Override
            public void captureChange(Batch batch, byte[] primaryKey, byte[] before, byte[] after) {}

            @Override
            public long reserveReplyDelay() {
                return delayNanos.getAndSet(0);
            }
        });
    }
}
