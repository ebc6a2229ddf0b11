package io.quorate.store;

import java.time.Duration;
import java.util.List;

/**
 * Suspends the compactions of some keyspaces until it is closed. A keyspace resumes earlier, and for good, once it has
 * so many files in level 0 that reads would suffer.
 */
public final class CompactionDeferral implements AutoCloseable {
    private static final int MAX_LEVEL_0_FILE_COUNT = 14;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final KeyspaceMaintenance maintenance;
    private volatile boolean closed;

    CompactionDeferral(KeyspaceMaintenance maintenance, List<Keyspace> keyspaces) {
        this.maintenance = maintenance;
        for (int index = 0; index < keyspaces.size(); index++) {
            Keyspace keyspace = keyspaces.get(index);
            // The keyspaces resume one after another, so that their compactions do not all start at once.
            int extraPollCount = 2 * (index + 1);
            maintenance.scheduleTask(keyspace, Duration.ZERO, () -> {
                schedulePoll(keyspace, extraPollCount);
                keyspace.suspendCompactions();
            });
        }
    }

    private void schedulePoll(Keyspace keyspace, int extraPollCount) {
        maintenance.scheduleTask(keyspace, POLL_INTERVAL, () -> {
            if (extraPollCount == 0 || keyspace.countLevel0Files() >= MAX_LEVEL_0_FILE_COUNT) {
                keyspace.resumeCompactions();
            } else {
                schedulePoll(keyspace, closed ? extraPollCount - 1 : extraPollCount);
            }
        });
    }

    @Override
    public void close() {
        closed = true;
    }
}
