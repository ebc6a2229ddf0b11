package io.quorate.store;

import io.quorate.base.Deadline;
import io.quorate.platform.IoScheduler;
import java.time.Duration;

/** Reports a store's compactions to the {@link IoScheduler}, and applies the rate that it gives them. */
public final class CompactionPacer {
    /** A measurement visits every column family. */
    private static final Duration BACKLOG_INTERVAL = Duration.ofMillis(500);

    private final Store store;
    private final IoScheduler scheduler;
    private CompactionBacklog backlog = new CompactionBacklog(0, 0, 0);
    private Deadline backlogExpiry = Deadline.after(Duration.ZERO);

    public CompactionPacer(Store store, IoScheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    /** Ends an interval of the scheduler. One thread at a time may call it. */
    public void adjustRate() {
        Database database = store.getGeneration().database();
        if (!database.tryRetain()) {
            return;
        }
        try {
            RocksOptions options = database.getOptions();
            if (backlogExpiry.isExpired()) {
                backlog = CompactionBacklog.measureBacklog(database);
                backlogExpiry = Deadline.after(BACKLOG_INTERVAL);
            }
            options.setCompactionRate(scheduler.adjustRate(new IoScheduler.Compactions(
                    options.pollCompactionReadBytes(), backlog.pendingBytes(), backlog.level0FileCount())));
        } finally {
            database.release();
        }
    }
}
