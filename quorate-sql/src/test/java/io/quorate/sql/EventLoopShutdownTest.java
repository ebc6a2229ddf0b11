package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.quorate.language.runtime.Role;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class EventLoopShutdownTest extends EngineTestBase {
    @Test
    void appliesCommitWhoseEventLoopHasEnded() {
        log.pauseCommits();
        try (ExecutorService eventLoop = Executors.newSingleThreadExecutor()) {
            TestSession session = new TestSession(engine.getEngine(), 100, Role.ADMIN, eventLoop);
            assertNoReply(session.startStatement("INSERT INTO test.t VALUES (3, 'c', 0)"));
        }

        assertThatCode(log::acknowledgeLastEntry).doesNotThrowAnyException();
        assertThatCode(log::resumeCommits).doesNotThrowAnyException();
        assertThat(first.execute("SELECT COUNT(*) FROM t")).isEqualTo("3");
    }
}
