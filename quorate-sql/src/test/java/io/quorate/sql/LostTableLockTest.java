package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Checks table locks after a step-down. */
class LostTableLockTest extends EngineTestBase {
    @Test
    void answersReadThatMeetsTheLock() {
        first.executeAll("LOCK TABLES t WRITE");
        log.stepDown();
        CompletableFuture<TestSession.Reply> reply = engine.openSession().startStatement("SELECT COUNT(*) FROM t");
        assertNoReply(reply);

        engine.getEngine().handleStepDown();

        assertThat(reply.thenApply(TestSession.Reply::getSummary))
                .succeedsWithin(Duration.ofSeconds(20))
                .isEqualTo("2");
    }

    @Test
    void refusesWriteLockOnReplicaAsUnsupported() {
        engine.stepDown();
        String reply = engine.openSession().execute("LOCK TABLES t WRITE");

        assertThat(reply).isEqualTo("error 1235");
        assertThat(engine.openSession().execute("LOCK TABLES t READ LOCAL, t AS other WRITE"))
                .isEqualTo("error 1235");
    }
}
