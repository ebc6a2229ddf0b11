package io.quorate.migration;

/** The space that the node's disk policy leaves for builds. Thread-safe. */
public final class DiskSpace {
    private volatile long availableBytes;
    private volatile long injectedLimit = Long.MAX_VALUE;

    /** Returns a negative number while builds must not grow. */
    public long getAvailableBytes() {
        return Math.min(availableBytes, injectedLimit);
    }

    public void setAvailableBytes(long byteCount) {
        availableBytes = byteCount;
    }

    /** For fault injection: makes {@link #getAvailableBytes} return at most {@code byteCount}. */
    public void injectLimit(long byteCount) {
        injectedLimit = byteCount;
    }
}
