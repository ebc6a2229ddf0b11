package io.quorate.migration.pacing;

import io.quorate.platform.IoBudget;
import io.quorate.platform.ThreadUsage;

/**
 * Charges short work on the creating thread to the budgets of the node's builds. Unlike {@link Throttle.WorkMeter} it never
 * blocks, so the caller can wait after it has released its resources.
 */
public final class DeferredMeter {
    private final Pacer pacer;
    private final long startProcessorNanos = ThreadUsage.readProcessorNanos();
    private final long startBlockCount = ThreadUsage.readInputBlockCount();

    public DeferredMeter(Pacer pacer) {
        this.pacer = pacer;
    }

    /** Charges the processor time and the disk reads since the creation, and returns the nanoseconds to wait. */
    public long chargeWork() {
        long workNanos = Math.max(0, ThreadUsage.readProcessorNanos() - startProcessorNanos);
        long byteCount = (ThreadUsage.readInputBlockCount() - startBlockCount) * ThreadUsage.BLOCK_BYTES;
        return Math.max(
                pacer.chargeWork(workNanos, System.nanoTime()),
                byteCount <= 0 ? 0 : pacer.getIoBudget().reserveBytes(IoBudget.Kind.READ, byteCount));
    }
}
