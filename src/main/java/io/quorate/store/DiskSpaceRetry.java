package io.quorate.store;

import io.quorate.platform.Threads;
import java.io.IOException;
import java.time.Duration;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a write of the apply thread while the disk is full. */
final class DiskSpaceRetry {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceRetry.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @FunctionalInterface
    interface Write {
        void run() throws IOException, RocksDBException;
    }

    private DiskSpaceRetry() {}

    /** After a flush runs out of space, RocksDB rejects whole batches until it has found space and flushed again. */
    static void writeWhenSpaceAllows(String directory, Write write) {
        for (Duration waited = Duration.ZERO; ; waited = waited.plus(POLL_INTERVAL)) {
            try {
                write.run();
                return;
            } catch (IOException | RocksDBException e) {
                if (!isDiskFull(e) || waited.compareTo(TIMEOUT) >= 0) {
                    throw new StoreException("cannot write to the store in " + directory, e);
                }
                if (waited.isZero()) {
                    LOG.warn("apply waits up to {} s for disk space: {}", TIMEOUT.toSeconds(), e.getMessage());
                }
                Threads.sleepUninterruptibly(POLL_INTERVAL);
            }
        }
    }

    private static boolean isDiskFull(Exception failure) {
        return failure instanceof RocksDBException e
                ? e.getStatus() != null && e.getStatus().getSubCode() == Status.SubCode.NoSpace
                : String.valueOf(failure.getMessage()).contains("No space left on device");
    }
}
