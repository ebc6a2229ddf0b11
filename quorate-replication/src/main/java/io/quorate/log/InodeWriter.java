package io.quorate.log;

import io.quorate.platform.BlockDevices;
import io.quorate.platform.BlockDevices.Journal;
import io.quorate.platform.FileSystemSync;
import java.io.IOException;
import java.nio.file.Path;

/** Writes the inodes of files that have grown, on a host whose fsync can omit them (journal/bugs/bug-allocated-segment-is-not-durable.md). */
@FunctionalInterface
interface InodeWriter {
    InodeWriter NONE = () -> {};

    /** Call it between a file's growth and its sync, which flushes the disk's cache. */
    void writeInodes() throws IOException;

    static InodeWriter selectForDirectory(Path directory) {
        return selectForHost(System.getProperty("os.version", ""), BlockDevices.detectJournal(directory), directory);
    }

    static InodeWriter selectForHost(String kernelRelease, Journal journal, Path directory) {
        return journal == Journal.ABSENT && !SegmentAllocation.syncsInodesWithoutJournal(kernelRelease)
                ? () -> FileSystemSync.syncFileSystem(directory)
                : NONE;
    }
}
