package io.quorate.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a write that fails because the disk is full. Any other failure, and any failed fsync, is final. */
final class SpaceWaiter {
    private static final Logger LOG = LoggerFactory.getLogger(SpaceWaiter.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final long FULL_DISK_BYTES = 1 << 20;

    /** A write that can be repeated. */
    interface Write {
        void run() throws IOException;
    }

    private final Path directory;
    private volatile boolean waiting;
    private volatile boolean cancelled;

    SpaceWaiter(Path directory) {
        this.directory = directory;
    }

    void runWhenSpaceAllows(Write write) throws IOException {
        while (true) {
            try {
                write.run();
                waiting = false;
                return;
            } catch (IOException e) {
                if (cancelled || !isCausedByFullDisk(e)) {
                    throw e;
                }
                if (!waiting) {
                    LOG.error("the log waits for free disk space: directory={}, error={}", directory, e.getMessage());
                }
                waiting = true;
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }

    /** Java reports no error number, and the message depends on the locale. */
    private boolean isCausedByFullDisk(IOException error) {
        return String.valueOf(error.getMessage()).contains("No space left on device")
                || (Files.isDirectory(directory) && directory.toFile().getUsableSpace() < FULL_DISK_BYTES);
    }

    boolean isWaiting() {
        return waiting;
    }

    void cancelWaits() {
        cancelled = true;
    }
}
