package io.quorate.migration.worker;

import io.quorate.migration.worker.WorkerMessage.Grant;
import io.quorate.migration.worker.WorkerMessage.Usage;
import io.quorate.platform.IoBudget;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The worker's view of its node's disk budget. The worker reports what it has used and then waits as long as the node
 * answers, so no request needs a round trip, and the node never waits for the worker. Thread-safe.
 */
final class RemoteIoBudget implements IoBudget {
    /** Each report wakes a thread of the node, and its answer two more threads. */
    static final long REPORT_BYTES = 1 << 20;

    /** The node charges a read half as much as a write, so the delay for one report is the same. */
    static final long READ_REPORT_BYTES = 2 * REPORT_BYTES;

    private static final int INITIAL_REQUEST_BYTES = 128 << 10;

    private final Consumer<Usage> reporter;
    private final LongSupplier nanoClock;
    private final long[] unreportedBytesByKind = new long[Kind.values().length];
    private final long[] resumeNanosByKind = new long[Kind.values().length];
    private volatile int requestBytes = INITIAL_REQUEST_BYTES;

    RemoteIoBudget(Consumer<Usage> reporter, LongSupplier nanoClock) {
        this.reporter = reporter;
        this.nanoClock = nanoClock;
        Arrays.fill(resumeNanosByKind, nanoClock.getAsLong());
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public long reserveBytes(Kind kind, long byteCount) {
        int index = kind.ordinal();
        long reportBytes = kind == Kind.READ ? READ_REPORT_BYTES : REPORT_BYTES;
        long usedBytes;
        long delayNanos;
        synchronized (this) {
            usedBytes = unreportedBytesByKind[index] + byteCount;
            unreportedBytesByKind[index] = usedBytes < reportBytes ? usedBytes : 0;
            delayNanos = Math.max(0, resumeNanosByKind[index] - nanoClock.getAsLong());
        }
        if (usedBytes >= reportBytes) {
            reporter.accept(new Usage(kind, usedBytes));
        }
        return delayNanos;
    }

    @Override
    public int getRequestBytes() {
        return requestBytes;
    }

    @SuppressWarnings("EnumOrdinal")
    synchronized void acceptGrant(Grant grant) {
        resumeNanosByKind[grant.kind().ordinal()] = nanoClock.getAsLong() + grant.delayNanos();
        requestBytes = grant.requestBytes();
    }
}
