package io.quorate.node.disk;

import io.quorate.base.ByteSize;
import io.quorate.base.OperationException;
import io.quorate.log.LogSettings;
import io.quorate.replication.budget.DiskUsage;
import io.quorate.replication.budget.FileSystemSpace;
import io.quorate.replication.budget.RetainedLog;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures the file systems of a node's tables and log, and derives the log's budget. Thread-safe. */
public final class DiskMeter {
    /** By default, the log that absent members need may take this part of its file system. */
    private static final int DEFAULT_RETENTION_DIVISOR = 4;

    /** Temporary files leave this part of a reserve free. It is below every threshold, so reads work on a full disk. */
    private static final int TEMPORARY_MARGIN_DIVISOR = 8;

    private final File tablesDirectory;
    private final File logDirectory;
    private final boolean isLogSeparate;
    private final LogSettings settings;
    private final @Nullable ByteSize configuredRetention;
    private volatile long injectedRetentionBytes;
    private volatile long level0CompactionBytes;

    /** {@code retention} is null unless the cluster file sets it. */
    public DiskMeter(Path tablesDirectory, Path logDirectory, LogSettings settings, @Nullable ByteSize retention)
            throws IOException {
        this.tablesDirectory = tablesDirectory.toFile();
        this.logDirectory = logDirectory.toFile();
        this.settings = settings;
        configuredRetention = retention;
        isLogSeparate =
                !Files.getAttribute(tablesDirectory, "unix:dev").equals(Files.getAttribute(logDirectory, "unix:dev"));
    }

    /** For fault injection: overrides the log's budget, or ends the override if {@code byteCount} is 0. */
    public void injectRetentionLimit(long byteCount) {
        if (byteCount < 0) {
            throw OperationException.ofInvalidInput("bytes=" + byteCount + ", expected 0 or more");
        }
        injectedRetentionBytes = byteCount;
    }

    /** The reserve of the tables' file system grows to cover a compaction of {@code byteCount}. */
    void setLevel0CompactionBytes(long byteCount) {
        level0CompactionBytes = byteCount;
    }

    DiskUsage measureUsage(RetainedLog log) {
        long defaultBytes = Math.max(
                settings.retentionBytes(),
                settings.scalesWithDisk() ? logDirectory.getTotalSpace() / DEFAULT_RETENTION_DIVISOR : 0);
        long configuredBytes = configuredRetention == null ? defaultBytes : configuredRetention.byteCount();
        return new DiskUsage(
                measureSpace(tablesDirectory),
                isLogSeparate ? measureSpace(logDirectory) : null,
                log,
                settings.replayBytes(),
                injectedRetentionBytes > 0 ? injectedRetentionBytes : configuredBytes);
    }

    /** Returns whether the tables or the log have less than their reserve free. */
    public boolean isAlmostFull() {
        return Stream.of(tablesDirectory, logDirectory)
                .anyMatch(directory -> measureSpace(directory).isBelow(FileSystemSpace.Threshold.GROWTH));
    }

    /** Returns the directory of the tables or of the log, whichever has the smaller part of its file system free. */
    public File selectFullerDirectory() {
        return measureFreeFraction(logDirectory) < measureFreeFraction(tablesDirectory)
                ? logDirectory
                : tablesDirectory;
    }

    private static double measureFreeFraction(File directory) {
        return (double) directory.getUsableSpace() / directory.getTotalSpace();
    }

    /** Returns the free space that compactions may take. The rest is for the log and for flushes. */
    long measureCompactionSpace() {
        return measureSpace(tablesDirectory).getBytesAbove(FileSystemSpace.Threshold.DELETIONS);
    }

    /** Returns the space for files in the temporary directory, whose file system may also hold a log. */
    public static long measureTemporarySpace() {
        File directory = new File(System.getProperty("java.io.tmpdir"));
        long totalBytes = directory.getTotalSpace();
        FileSystemSpace space =
                FileSystemSpace.of(directory.getUsableSpace(), totalBytes, LogSettings.SMALL.retentionBytes(), 0);
        // A file system without a size limit reports 0.
        return totalBytes == 0 ? Long.MAX_VALUE : space.freeBytes() - space.reserveBytes() / TEMPORARY_MARGIN_DIVISOR;
    }

    private FileSystemSpace measureSpace(File directory) {
        boolean holdsTables = !isLogSeparate || directory.equals(tablesDirectory);
        return FileSystemSpace.of(
                directory.getUsableSpace(),
                directory.getTotalSpace(),
                settings.retentionBytes(),
                holdsTables ? level0CompactionBytes : 0);
    }
}
