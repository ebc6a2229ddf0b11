package io.quorate.workload.load;

import io.quorate.workload.PagedLongArray;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * An open-loop schedule at a fixed rate, with the completion time of every request. A request is due at its scheduled
 * time whether or not a connection is free, and its latency counts from then. Thread-safe.
 */
public final class RequestSchedule {
    private static final long FAILURE_LATENCY_NANOS = Duration.ofHours(1).toNanos();

    private final long startNanos = Timing.getNanos();
    private final double requestsPerNano;
    private final AtomicLong nextRequest = new AtomicLong();
    private final AtomicLong maxLatencyNanos = new AtomicLong();
    private final PagedLongArray completionNanos = new PagedLongArray();

    RequestSchedule(double requestsPerSecond) {
        this.requestsPerNano = requestsPerSecond / 1e9;
    }

    /** Summarizes the requests scheduled in {@code range}. */
    public LatencySummary summarize(TimeRange range) {
        return summarize(range, TimeRange.EMPTY);
    }

    /** Summarizes the requests scheduled in {@code range} but not in {@code excluded}. */
    public LatencySummary summarize(TimeRange range, TimeRange excluded) {
        Histogram latencies = new Histogram(FAILURE_LATENCY_NANOS, 3);
        long completedCount = 0;
        int end = countRequestsBefore(range.endNanos());
        for (int request = countRequestsBefore(range.startNanos()); request < end; request++) {
            long scheduled = getScheduledNanos(request);
            if (!excluded.contains(scheduled)) {
                long completed = completionNanos.get(request);
                latencies.recordValue(
                        completed == 0
                                ? FAILURE_LATENCY_NANOS
                                : Math.min(completed - scheduled, FAILURE_LATENCY_NANOS));
                completedCount += Long.signum(completed);
            }
        }
        return new LatencySummary(
                latencies.getTotalCount(),
                completedCount,
                Timing.toMillis(latencies.getValueAtPercentile(50)),
                Timing.toMillis(latencies.getValueAtPercentile(99)),
                Timing.toMillis(latencies.getValueAtPercentile(99.9)),
                Timing.toMillis(latencies.getMaxValue()));
    }

    /** Returns the completion times in {@code range}, unordered. */
    public LongStream streamCompletions(TimeRange range) {
        return IntStream.range(
                        countRequestsBefore(range.startNanos() - maxLatencyNanos.get()),
                        countRequestsBefore(range.endNanos()))
                .mapToLong(completionNanos::get)
                .filter(nanos -> nanos != 0 && range.contains(nanos));
    }

    /** Returns the longest part of {@code range} in which no request completed. */
    public double findLongestGapMillis(TimeRange range) {
        return Timing.toMillis(
                streamGaps(range).mapToLong(TimeRange::getLengthNanos).max().orElseThrow());
    }

    /** Splits {@code range} at each completion. */
    public Stream<TimeRange> streamGaps(TimeRange range) {
        long[] bounds = LongStream.concat(streamCompletions(range), LongStream.of(range.startNanos(), range.endNanos()))
                .sorted()
                .toArray();
        return IntStream.range(1, bounds.length).mapToObj(index -> new TimeRange(bounds[index - 1], bounds[index]));
    }

    /** Returns whether a request is due and no connection is free to send it. */
    public boolean hasBacklog() {
        return nextRequest.get() < countRequestsBefore(Timing.getNanos());
    }

    /** Claims the next request, waits until it is due, and returns its number. */
    int waitForNextRequest() {
        int request = Math.toIntExact(nextRequest.getAndIncrement());
        Timing.sleepUntil(getScheduledNanos(request));
        return request;
    }

    void recordCompletion(int request, long nanos) {
        long latencyNanos = nanos - getScheduledNanos(request);
        if (latencyNanos > maxLatencyNanos.get()) {
            maxLatencyNanos.accumulateAndGet(latencyNanos, Math::max);
        }
        completionNanos.set(request, nanos);
    }

    long getScheduledNanos(int request) {
        return startNanos + (long) (request / requestsPerNano);
    }

    private int countRequestsBefore(long nanos) {
        return (int) Math.max(0, Math.ceil((nanos - startNanos) * requestsPerNano));
    }
}
