package io.quorate.migration;

import java.io.File;
import java.nio.file.Path;

/** The space that builds may use on a node's disk. */
@FunctionalInterface
public interface DiskSpace {
    /** Returns the free bytes beyond the reserve for the log and for flushes; negative if the reserve is in use. */
    long getAvailableBytes();

    /** Reserves 5% of the file system that holds {@code directory}, and at most 2 GiB. */
    static DiskSpace ofDirectory(Path directory) {
        File file = directory.toFile();
        return () -> file.getUsableSpace() - Math.min(file.getTotalSpace() / 20, 2L << 30);
    }
}
