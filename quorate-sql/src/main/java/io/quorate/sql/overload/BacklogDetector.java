package io.quorate.sql.overload;

import java.util.concurrent.TimeUnit;

/** Tells a backlog that persists from one that the node is draining. Not thread-safe. */
final class BacklogDetector {
    /** Up to this many clients that each wait for their reply are only slowed down, however fast they send. */
    static final int MIN_CONCURRENCY = 512;

    private static final long MIN_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A higher delay is not attributed to the network and the disk, even if the node has never seen a lower one. */
    private static final long MAX_BASE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MIN_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
    private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** At a utilization of 80%, the backlog of a stall takes this multiple of the stall to drain. */
    private static final int DRAIN_TIME_FACTOR = 4;

    /** A backlog whose delay falls below this fraction of the initial one is being drained. */
    private static final double DRAINING_DELAY_FRACTION = 0.8;

    /** Fewer consecutive samples without a backlog do not end it. */
    private static final int CLEAR_SAMPLE_COUNT = 3;

    private long baseDelayNanos = MAX_BASE_DELAY_NANOS;
    private long previousMaxDelayNanos;
    private int clearSampleCount = CLEAR_SAMPLE_COUNT;
    private long initialDelayNanos;
    private long remainingNanos;

    /** Refusals shorten the mean delay even while every connection is busy and the clients' own queues grow. */
    boolean hasBacklog(LoadSample sample) {
        if (sample.refusedCount() > 0) {
            return sample.getConcurrency() >= MIN_CONCURRENCY + sample.getAdmittedPerSecond() * baseDelayNanos / 1e9;
        }
        return sample.getConcurrency() >= MIN_CONCURRENCY
                && sample.getMeanDelayNanos() >= baseDelayNanos + MIN_QUEUE_DELAY_NANOS;
    }

    /** Returns whether one of the last few samples had a backlog. */
    boolean isBacklogOngoing() {
        return clearSampleCount < CLEAR_SAMPLE_COUNT;
    }

    /** Takes every sample in order, and returns whether {@code sample} continues a persistent backlog. */
    boolean recordSample(LoadSample sample) {
        long stallNanos = Math.max(previousMaxDelayNanos, sample.maxDelayNanos());
        previousMaxDelayNanos = sample.maxDelayNanos();
        if (sample.completedCount() > 0 && sample.refusedCount() == 0) {
            baseDelayNanos = Math.min(baseDelayNanos, sample.getMeanDelayNanos());
        }
        if (!hasBacklog(sample)) {
            clearSampleCount = Math.min(clearSampleCount + 1, CLEAR_SAMPLE_COUNT);
            return false;
        }
        if (clearSampleCount == CLEAR_SAMPLE_COUNT) {
            initialDelayNanos = sample.getMeanDelayNanos();
            remainingNanos = Math.min(MIN_DURATION_NANOS + DRAIN_TIME_FACTOR * stallNanos, MAX_DURATION_NANOS);
        } else if (sample.getMeanDelayNanos() < DRAINING_DELAY_FRACTION * initialDelayNanos) {
            initialDelayNanos = sample.getMeanDelayNanos();
            remainingNanos = Math.max(remainingNanos, MIN_DURATION_NANOS);
        } else {
            remainingNanos -= sample.durationNanos();
        }
        clearSampleCount = 0;
        return remainingNanos <= 0;
    }
}
