package io.quorate.workload.load;

import io.quorate.base.OperationException;
import io.quorate.workload.Check;
import io.quorate.workload.Findings;
import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.table.RowHasher;
import io.quorate.workload.table.TableVerifier;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Samples the lag of a {@link FeedConsumer}, which may run on a reader's machine, and compares its copy with the table. */
public final class ChangeFeed implements AutoCloseable {
    /** {@code disconnections} has the errors that ended a connection or prevented one. */
    public record Summary(long rowChanges, double maxLagMs, Findings.Summary disconnections) {}

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

    private final Findings differences = new Findings();
    private final NavigableMap<Long, Long> lagByPollNanos = new ConcurrentSkipListMap<>();
    private final Tasks tasks = new Tasks();
    private final long startNanos = Timing.getNanos();
    private final Runnable consumerCloser;
    private volatile FeedConsumer.Status status;
    private volatile boolean isCompared;

    ChangeFeed(Supplier<FeedConsumer.Status> statusReader, Runnable consumerCloser) {
        this.consumerCloser = consumerCloser;
        status = statusReader.get();
        tasks.start("change-feed-status", () -> {
            while (tasks.isRunning()) {
                Timing.sleep(POLL_INTERVAL);
                long pollNanos = Timing.getNanos();
                try {
                    status = statusReader.get();
                } catch (OperationException _) {
                    // The lag grows until a later poll succeeds.
                }
                lagByPollNanos.put(pollNanos, computeLagNanos(pollNanos));
            }
        });
    }

    public double findMaxLagMillis(TimeRange range) {
        return Timing.toMillis(lagByPollNanos.subMap(range.startNanos(), range.endNanos()).values().stream()
                .reduce(0L, Math::max));
    }

    /** Returns the age that the consumer's latest heartbeat had at the last poll. */
    public double getLagMillis() {
        return lagByPollNanos.isEmpty()
                ? 0
                : Timing.toMillis(lagByPollNanos.lastEntry().getValue());
    }

    public Summary summarize(TimeRange range) {
        return new Summary(status.rowChangeCount(), findMaxLagMillis(range), status.disconnections());
    }

    public List<Check> listChecks() {
        return List.of(
                Check.requireNone("change_feed_differences", status.violations(), differences.summarize()),
                Check.requireAtLeast("change_feeds_compared_with_table", isCompared ? 1 : 0, 1));
    }

    /** After the last write: runs {@code verifier}, which passes each row of the table to its argument. */
    TableVerifier.Result compareTable(
            RowHasher hasher, Function<Consumer<@Nullable Object[]>, TableVerifier.Result> verifier) {
        long barrierNanos = Timing.getNanos();
        LongAdder tableChecksum = new LongAdder();
        TableVerifier.Result result = verifier.apply(values -> tableChecksum.add(hasher.hashRow(values)));
        if (Timing.pollUntil(CATCH_UP_TIMEOUT, () -> status.heartbeatNanos() > barrierNanos)) {
            long feedChecksum = hasher.sumLoadedRows() + status.checksumChange();
            if (feedChecksum != tableChecksum.sum()) {
                differences.add("the feed's rows have checksum=%x, expected %x from the table"
                        .formatted(feedChecksum, tableChecksum.sum()));
            }
            isCompared = true;
        }
        return result;
    }

    private long computeLagNanos(long nowNanos) {
        return Math.max(0, nowNanos - Math.max(startNanos, status.heartbeatNanos()));
    }

    @Override
    public void close() {
        tasks.close();
        consumerCloser.run();
    }
}
