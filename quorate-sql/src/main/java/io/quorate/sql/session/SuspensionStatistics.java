package io.quorate.sql.session;

import java.util.concurrent.atomic.LongAdder;

/** How often the statements of this process have interrupted their work on an event loop. Thread-safe. */
public final class SuspensionStatistics {
    static final LongAdder READ_WAITS = new LongAdder();
    static final LongAdder BLOCKING_READS = new LongAdder();

    private SuspensionStatistics() {}

    /** Returns the number of waits for asynchronous reads. */
    public static long getReadWaitCount() {
        return READ_WAITS.sum();
    }

    /** Returns the number of statements that have moved to a worker because a read could have waited for the disk. */
    public static long getBlockingReadCount() {
        return BLOCKING_READS.sum();
    }
}
