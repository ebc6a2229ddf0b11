package io.quorate.node.disk;

import io.quorate.platform.FileAccess;
import io.quorate.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that the disk of the tables no longer answers reads. Statements then wait before they reach the log, so no
 * commit, fsync or apply stalls. One thread reads; {@link #isStalled} is thread-safe.
 */
public final class TableDiskProbe {
    private static final Logger LOG = LoggerFactory.getLogger(TableDiskProbe.class);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(4);

    private final Store store;
    private @Nullable FileAccess access;
    private volatile @Nullable Long readStartNanos;

    public TableDiskProbe(Store store) {
        this.store = store;
    }

    /** Reads one block past the page cache. Blocks while the disk does. */
    void readBlock() {
        Path file = store.getProbeFile();
        readStartNanos = System.nanoTime();
        try {
            if (access == null) {
                access = FileAccess.selectDirectIfSupported(file);
            }
            try (FileChannel channel = access.openChannel(file)) {
                access.readFully(channel, 0, ByteBuffer.allocate(1));
            }
        } catch (IOException e) {
            // An error is an answer. A snapshot may have replaced the file.
            LOG.debug("cannot read {}", file, e);
        } finally {
            readStartNanos = null;
        }
    }

    public boolean isStalled() {
        Long startNanos = readStartNanos;
        return startNanos != null && System.nanoTime() - startNanos > STALL_TIMEOUT.toNanos();
    }
}
