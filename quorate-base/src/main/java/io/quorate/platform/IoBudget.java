package io.quorate.platform;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Credit in bytes for background disk I/O. Credit is taken before a request and never returned, so a thread or process
 * that stops while it has some delays nobody else. Implementations are thread-safe.
 */
public interface IoBudget {
    /** Never delays, for tools, tests and urgent work. */
    IoBudget UNLIMITED = new IoBudget() {
        @Override
        public long reserveBytes(Kind kind, long byteCount) {
            return 0;
        }

        @Override
        public int getRequestBytes() {
            return AlignedBuffers.BUFFER_BYTES;
        }
    };

    enum Kind {
        /** A read that bypasses the page cache, or is expected to miss it. */
        READ,
        /** A direct write, or the writeback of cached pages. */
        WRITE,
        /** The release of a file's blocks. */
        DELETE
    }

    /**
     * Takes credit for {@code byteCount} bytes without blocking, and returns the nanoseconds after which it may be used.
     * The delay is proportional to the outstanding credit, so take at most a few MiB at a time.
     */
    long reserveBytes(Kind kind, long byteCount);

    /**
     * Returns the largest request that may now be sent to the device, after which the sender waits for its completion.
     * It is a multiple of {@link FileAccess#ALIGNMENT_BYTES} and at most {@link AlignedBuffers#BUFFER_BYTES}.
     */
    int getRequestBytes();

    /** Returns why credit is scarce, or null. */
    default @Nullable String getThrottleReason() {
        return null;
    }

    /** Blocks until {@code byteCount} bytes may be transferred. Preserves the interrupt status. */
    default void acquireBytes(Kind kind, long byteCount) {
        Threads.sleepUninterruptibly(Duration.ofNanos(reserveBytes(kind, byteCount)));
    }
}
