package io.quorate.workload.load;

import io.quorate.workload.PagedLongArray;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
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
    private static final Duration REMOTE_BACKLOG_EXPIRY = Duration.ofMillis(500);
    private static final int SEND_DELAY_SAMPLING_INTERVAL = 64;

    private final long startNanos;
    private final double requestsPerNano;
    private final AtomicLong nextRequest = new AtomicLong();
    private final AtomicLong maxLatencyNanos = new AtomicLong();
    private final PagedLongArray completionNanos = new PagedLongArray();

    /** The time by which a request was sent late although a connection was waiting for it, for one request in 64. */
    private final PagedLongArray sampledSendDelayNanos = new PagedLongArray();

    private final int clientCount;
    private volatile long remoteBacklogEndNanos;

    RequestSchedule(double requestsPerSecond) {
        this(requestsPerSecond, Timing.getNanos(), 1);
    }

    /** This process sends the requests whose numbers are multiples of {@code clientCount}. */
    RequestSchedule(double requestsPerSecond, long startNanos, int clientCount) {
        this.startNanos = startNanos;
        this.clientCount = clientCount;
        this.requestsPerNano = requestsPerSecond / 1e9;
    }

    /** Summarizes the requests scheduled in {@code range} but not in {@code excluded}. */
    public LatencySummary summarize(TimeRange range, TimeRange... excluded) {
        TimeRange[] overlapping = Stream.of(excluded).filter(range::overlaps).toArray(TimeRange[]::new);
        Histogram latencies = new Histogram(FAILURE_LATENCY_NANOS, 3);
        long completedCount = 0;
        int end = countRequestsBefore(range.endNanos());
        for (int request = countRequestsBefore(range.startNanos()); request < end; request++) {
            long scheduled = getScheduledNanos(request);
            if (!TimeRange.isInAny(scheduled, overlapping)) {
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

    /** Returns the delay that the load generator itself added to the requests scheduled in {@code range}. */
    public double computeSendDelayP99Millis(TimeRange range, TimeRange... excluded) {
        Histogram delays = new Histogram(3);
        IntStream.range(
                        countRequestsBefore(range.startNanos()) / SEND_DELAY_SAMPLING_INTERVAL,
                        countRequestsBefore(range.endNanos()) / SEND_DELAY_SAMPLING_INTERVAL)
                .filter(sample ->
                        !TimeRange.isInAny(getScheduledNanos(sample * SEND_DELAY_SAMPLING_INTERVAL), excluded))
                .forEach(sample -> delays.recordValue(sampledSendDelayNanos.get(sample)));
        return Timing.toMillis(delays.getValueAtPercentile(99));
    }

    /** Returns the completion times in {@code range}, unordered. */
    public LongStream streamCompletions(TimeRange range) {
        return IntStream.range(
                        countRequestsBefore(range.startNanos() - maxLatencyNanos.get()),
                        countRequestsBefore(range.endNanos()))
                .mapToLong(completionNanos::get)
                .filter(nanos -> nanos != 0 && range.contains(nanos));
    }

    /** Counts the completions in each of {@code intervals}, which are sorted and equally long, in one pass. */
    public long[] countCompletions(List<TimeRange> intervals) {
        long[] starts = intervals.stream().mapToLong(TimeRange::startNanos).toArray();
        long[] counts = new long[starts.length];
        streamCompletions(new TimeRange(starts[0], intervals.getLast().endNanos()))
                .forEach(nanos -> {
                    int result = Arrays.binarySearch(starts, nanos);
                    for (int index = result >= 0 ? result : -result - 2;
                            index >= 0 && intervals.get(index).contains(nanos);
                            index--) {
                        counts[index]++;
                    }
                });
        return counts;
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

    /** Returns whether a request is due and no connection of this process is free to send it, if it sends any. */
    public boolean hasBacklog() {
        long request = nextRequest.get();
        return (request > 0 && request < countRequestsBefore(Timing.getNanos()))
                || Timing.getNanos() < remoteBacklogEndNanos;
    }

    void recordRemoteBacklog() {
        remoteBacklogEndNanos = Timing.getNanos() + REMOTE_BACKLOG_EXPIRY.toNanos();
    }

    /** Claims the next request, waits until it is due, and returns its number. */
    int waitForNextRequest() {
        int request = Math.toIntExact(nextRequest.getAndAdd(clientCount));
        long scheduledNanos = getScheduledNanos(request);
        if (Timing.getNanos() < scheduledNanos) {
            Timing.sleepUntil(scheduledNanos);
            if (request % SEND_DELAY_SAMPLING_INTERVAL == 0) {
                recordSendDelay(request, Timing.getNanos() - scheduledNanos);
            }
        }
        return request;
    }

    void recordSendDelay(int request, long delayNanos) {
        sampledSendDelayNanos.updateAndGet(
                request / SEND_DELAY_SAMPLING_INTERVAL, previous -> Math.max(previous, delayNanos));
    }

    /** Returns 0 for a request that was not sampled. */
    long getSendDelayNanos(int request) {
        return request % SEND_DELAY_SAMPLING_INTERVAL == 0
                ? sampledSendDelayNanos.get(request / SEND_DELAY_SAMPLING_INTERVAL)
                : 0;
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
