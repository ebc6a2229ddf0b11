package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.TestEngine;
import io.quorate.sql.TestSession;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BulkWriteDelayTest {
    @Test
    void delaysTheReplyToALargeCommitWhileCompactionsAreBehind(@TempDir Path directory) {
        try (TestEngine engine = new TestEngine(directory)) {
            TestSession session = engine.openSession();
            session.executeAll("CREATE TABLE documents (id INT PRIMARY KEY, content TEXT)");
            engine.getStore().getBulkWriteLimiter().setLevel0FileCount(100);
            engine.getStore().reserveBulkWriteDelay(Integer.MAX_VALUE);
            long startNanos = System.nanoTime();

            session.executeAll("INSERT INTO documents VALUES (1, REPEAT('x', 20000))");

            assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(BulkWriteLimiter.MAX_DELAY_NANOS);
        }
    }
}
