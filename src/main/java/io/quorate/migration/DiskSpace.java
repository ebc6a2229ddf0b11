package io.quorate.migration;

import java.io.File;
import java.nio.file.Path;

/** The space that builds may use on a node's disk. Thread-safe. */
public final class DiskSpace {
    private static final double RESERVED_FRACTION = 0.05;
    private static final long MAX_RESERVED_BYTES = 2L << 30;

    private final File directory;
    private volatile long injectedLimit = Long.MAX_VALUE;

    /** Measures the file system that holds {@code directory}. */
    public DiskSpace(Path directory) {
        this.directory = directory.toFile();
    }

    /** Returns the free bytes beyond the reserve for the log and for flushes; negative if the reserve is in use. */
    public long getAvailableBytes() {
        long reservedBytes = Math.min((long) (directory.getTotalSpace() * RESERVED_FRACTION), MAX_RESERVED_BYTES);
        return Math.min(directory.getUsableSpace() - reservedBytes, injectedLimit);
    }

    /** For fault injection: makes {@link #getAvailableBytes} return at most {@code availableBytes}. */
    public void injectLimit(long availableBytes) {
        injectedLimit = availableBytes;
    }
}
