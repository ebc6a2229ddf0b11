package io.quorate.platform;

/** Decides whether the processors are so busy that latency should be traded for their time. Not thread-safe. */
final class BusyDetector {
    private static final double MAX_BUSY_IDLE_SHARE = 0.45;

    /** Far above the other share, because the batches of routers free a sixth of a busy machine. */
    private static final double MIN_RELAXED_IDLE_SHARE = 0.7;

    /** The average covers about this many intervals. */
    private static final int AVERAGED_INTERVAL_COUNT = 10;

    private double idleShare = 1;
    private boolean isBusy;

    /** Returns whether the machine counts as busy. It does not while its idle time is unknown. */
    boolean recordInterval(SpareTime start, SpareTime end) {
        boolean isKnown = start.processorCount() == end.processorCount() && end.totalTicks() > start.totalTicks();
        double share = isKnown ? end.countIdleProcessorsSince(start) / end.processorCount() : 1;
        idleShare += (share - idleShare) / AVERAGED_INTERVAL_COUNT;
        isBusy = idleShare < (isBusy ? MIN_RELAXED_IDLE_SHARE : MAX_BUSY_IDLE_SHARE);
        return isBusy;
    }
}
