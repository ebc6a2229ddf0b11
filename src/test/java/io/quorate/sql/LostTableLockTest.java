package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Checks the time between a step-down and the end of the sessions that held table locks. */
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
}
