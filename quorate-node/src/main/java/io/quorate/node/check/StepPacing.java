package io.quorate.node.check;

import io.quorate.platform.Threads;
import java.time.Duration;

/** On the primary: the wait that the nodes' pacers and disk schedulers require after the scans of one step. */
final class StepPacing {
    /** A longer wait ends the step, so that no view stays open for it. */
    private static final Duration MAX_WAIT_IN_STEP = Duration.ofMillis(40);

    /** Below {@link RewriteDelays#LEASE_DURATION}. The nodes report the remainder after the next range. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(2);

    private final boolean isEnabled;
    private long resumptionNanos = System.nanoTime();

    StepPacing(boolean isEnabled) {
        this.isEnabled = isEnabled;
    }

    boolean isEnabled() {
        return isEnabled;
    }

    void recordDelay(long delayNanos) {
        if (delayNanos > getRemainingWait().toNanos()) {
            resumptionNanos = System.nanoTime() + Math.min(delayNanos, MAX_WAIT.toNanos());
        }
    }

    /** Returns false at once if the step must end instead. */
    boolean tryWaitInStep() {
        if (getRemainingWait().compareTo(MAX_WAIT_IN_STEP) > 0) {
            return false;
        }
        waitForResumption();
        return true;
    }

    void waitForResumption() {
        Threads.sleepUninterruptibly(getRemainingWait());
    }

    Duration getRemainingWait() {
        return Duration.ofNanos(Math.max(0, resumptionNanos - System.nanoTime()));
    }
}
