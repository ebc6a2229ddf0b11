package io.quorate.migration;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits how long apply waits at a committed cut-over for the node's build, before it stages the table's writes. Reads
 * see the same state either way, and replaying the log costs a fraction of merging staged writes. Staging only lets the
 * node trim its log, which matters in a long wait (journal/left-out-node.md).
 */
final class ApplyBlockLimit {
    /** The estimate of a build needs this long after its pacing has ended. */
    private static final Duration MIN_BLOCK_TIME = Duration.ofSeconds(3);

    private static final Duration MAX_BLOCK_TIME = Duration.ofSeconds(30);

    private ApplyBlockLimit() {}

    /** {@code remainingTime} is the estimate of the build, or null if it makes no progress. */
    static boolean isExceeded(Duration blockedTime, @Nullable Duration remainingTime) {
        return blockedTime.compareTo(MIN_BLOCK_TIME) >= 0
                && (remainingTime == null || blockedTime.plus(remainingTime).compareTo(MAX_BLOCK_TIME) > 0);
    }
}
