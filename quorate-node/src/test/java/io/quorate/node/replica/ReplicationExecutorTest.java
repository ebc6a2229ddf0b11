package io.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NettyTransport;
import io.quorate.platform.Threads;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationExecutorTest {
    private static final Duration STALL = Duration.ofMillis(300);
    /** The first poll that the timer causes. */
    private static final int STALLED_POLL_NUMBER = 2;

    private final CompletableFuture<Long> reportedStallMillis = new CompletableFuture<>();
    private ReplicationExecutor executor;
    private int pollCount;

    @ParameterizedTest
    @ValueSource(ints = {STALLED_POLL_NUMBER, STALLED_POLL_NUMBER + 1})
    void reportsStallDuringPoll(int reportingPollNumber) throws Exception {
        executor = new ReplicationExecutor(
                NettyTransport.createEventLoopGroup("replication", 1).next(),
                () -> runPoll(reportingPollNumber),
                reportedStallMillis::completeExceptionally);
        try {
            executor.start();

            assertThat(reportedStallMillis.get(1, TimeUnit.MINUTES)).isGreaterThan(100);
        } finally {
            executor.shutDown();
        }
    }

    private int runPoll(int reportingPollNumber) {
        pollCount++;
        if (pollCount == STALLED_POLL_NUMBER) {
            Threads.sleepUninterruptibly(STALL);
        }
        if (pollCount == reportingPollNumber) {
            reportedStallMillis.complete(executor.getRecentStallMillis());
        }
        return 10;
    }
}
