package io.quorate.platform;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** The totals of this process's {@link BlockReader}s. Thread-safe. */
public final class BlockReadStatistics {
    public enum Failure {
        /** An error of the device or the file system, or a short read. */
        IO_ERROR,
        TIMEOUT,
        /** The reader's queue was full, or the kernel lacked resources. */
        QUEUE_FULL,
        /** The read was not attempted: its file or reader was closed, or does not support it. */
        REFUSED
    }

    private static final LongAdder READS = new LongAdder();
    private static final LongAdder BYTES = new LongAdder();
    private static final LongAdder BATCHES = new LongAdder();
    private static final LongAdder LATENCY_NANOS = new LongAdder();
    private static final List<LongAdder> FAILURES =
            Stream.of(Failure.values()).map(_ -> new LongAdder()).toList();

    private BlockReadStatistics() {}

    static void countBatch(int readCount, long byteCount) {
        BATCHES.increment();
        READS.add(readCount);
        BYTES.add(byteCount);
    }

    static void addLatency(long nanos) {
        LATENCY_NANOS.add(nanos);
    }

    @SuppressWarnings("EnumOrdinal")
    private static LongAdder getFailureCounter(Failure cause) {
        return FAILURES.get(cause.ordinal());
    }

    static void countFailure(Failure cause) {
        getFailureCounter(cause).increment();
    }

    public static long getReadCount() {
        return READS.sum();
    }

    /** Returns the sum of the times from the start of each asynchronous read until its completion was collected. */
    public static long getLatencyNanos() {
        return LATENCY_NANOS.sum();
    }

    public static long getByteCount() {
        return BYTES.sum();
    }

    public static long getBatchCount() {
        return BATCHES.sum();
    }

    public static long getFailureCount(Failure cause) {
        return getFailureCounter(cause).sum();
    }
}
