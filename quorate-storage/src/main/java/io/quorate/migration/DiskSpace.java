package io.quorate.migration;

import java.util.concurrent.atomic.AtomicBoolean;

/** The space that the node's disk policy leaves for builds. Thread-safe. */
public final class DiskSpace {
    private final AtomicBoolean deletionRequested = new AtomicBoolean();
    private volatile long availableBytes;
    private volatile long logBaseIndex;
    private volatile long injectedLimit = Long.MAX_VALUE;

    /** Returns a negative number while builds must not grow. */
    public long getAvailableBytes() {
        return Math.min(availableBytes, injectedLimit);
    }

    public void setAvailableBytes(long byteCount) {
        availableBytes = byteCount;
    }

    /** The log cannot continue tables below {@code index}, so their builds give their space to the snapshot. */
    public void setLogBaseIndex(long index) {
        logBaseIndex = index;
    }

    /** Asks for the deletion of one unfinished build, as the last resort. */
    public void requestDeletion() {
        deletionRequested.set(true);
    }

    /** Pauses, deletes or restarts builds. Call it regularly. */
    public void adaptBuilds(LocalBuilds builds) {
        long byteCount = getAvailableBytes();
        builds.discardBuildsBelow(logBaseIndex);
        builds.setDiskSpaceLow(byteCount < 0);
        builds.adaptToDiskSpace(deletionRequested.getAndSet(false) || injectedLimit < 0 ? -1 : Math.max(0, byteCount));
    }

    /** For fault injection: limits {@link #getAvailableBytes}. A negative {@code byteCount} also deletes builds. */
    public void injectLimit(long byteCount) {
        injectedLimit = byteCount;
    }
}
