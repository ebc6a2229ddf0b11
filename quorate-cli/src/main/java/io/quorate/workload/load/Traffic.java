package io.quorate.workload.load;

import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import java.time.Duration;

/** Running open-loop writes and reads. Closing stops them; the schedules keep their results. */
public record Traffic(RequestSchedule writes, RequestSchedule reads, Tasks tasks) implements AutoCloseable {
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration REPLY_WAIT_TIME = Duration.ofMillis(500);

    /** Waits, for a limited time, until the requests that queued up during a start or a fault have been sent. */
    public void waitForBacklog() {
        Timing.pollUntil(BACKLOG_TIMEOUT, () -> !writes.hasBacklog() && !reads.hasBacklog());
    }

    /** Waits until the requests scheduled in {@code range} have had time to complete. */
    public void waitForReplies(TimeRange range) {
        Timing.sleepUntil(range.endNanos() + REPLY_WAIT_TIME.toNanos());
    }

    @Override
    public void close() {
        tasks.stop(REPLY_TIMEOUT);
    }
}
