package io.quorate.node.disk;

import io.quorate.cluster.MemoryProfile;
import io.quorate.platform.FileAccess;
import io.quorate.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures reads from the disk of the tables, and detects that it no longer answers them. Statements then wait before
 * they reach the log, so no commit, fsync or apply stalls. One thread reads; the public methods are thread-safe.
 */
public final class TableDiskProbe {
    private static final Logger LOG = LoggerFactory.getLogger(TableDiskProbe.class);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration STANDARD_INTERVAL = Duration.ofMillis(250);

    /** Many nodes of the small profile share a disk. */
    private static final Duration SMALL_PROFILE_INTERVAL = Duration.ofMillis(500);

    private final Store store;
    private final Duration interval;
    private @Nullable FileAccess access;
    private @Nullable Path tableFile;
    private volatile @Nullable Long readStartNanos;
    private volatile long lastLatencyNanos;

    public TableDiskProbe(Store store, MemoryProfile profile) {
        this.store = store;
        interval = profile == MemoryProfile.SMALL ? SMALL_PROFILE_INTERVAL : STANDARD_INTERVAL;
    }

    Duration getInterval() {
        return interval;
    }

    /** Reads one block past the page cache, at a random position so that no other cache has it. Blocks while the disk does. */
    void readBlock() {
        Path file = store.getProbeFile();
        readStartNanos = System.nanoTime();
        try {
            if (access == null) {
                access = FileAccess.selectDirectIfSupported(file);
            }
            if (tableFile == null) {
                tableFile = findTableFile(file.resolveSibling(""));
            }
            try (FileChannel channel = access.openChannel(tableFile == null ? file : tableFile)) {
                long position = ThreadLocalRandom.current().nextLong(Math.max(1, channel.size()));
                long startNanos = System.nanoTime();
                access.readFully(channel, position, ByteBuffer.allocate(1));
                lastLatencyNanos = System.nanoTime() - startNanos;
            }
        } catch (IOException | DirectoryIteratorException e) {
            // An error is an answer. A compaction or a snapshot may have deleted the file.
            LOG.debug("cannot read a file beside {}", file, e);
            tableFile = null;
        } finally {
            readStartNanos = null;
        }
    }

    private static @Nullable Path findTableFile(Path directory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.sst")) {
            Iterator<Path> iterator = files.iterator();
            return iterator.hasNext() ? iterator.next() : null;
        }
    }

    /** Returns the duration of the last read, or the age of the running one if that is longer. */
    public long measureLatencyNanos() {
        return Math.max(lastLatencyNanos, measureReadAgeNanos());
    }

    public boolean isStalled() {
        return measureReadAgeNanos() > STALL_TIMEOUT.toNanos();
    }

    private long measureReadAgeNanos() {
        Long startNanos = readStartNanos;
        return startNanos == null ? 0 : System.nanoTime() - startNanos;
    }
}
