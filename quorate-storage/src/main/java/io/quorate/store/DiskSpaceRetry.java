package io.quorate.store;

import io.quorate.platform.Threads;
import io.quorate.store.payload.StoreException;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a write of the apply thread while the disk is full. */
final class DiskSpaceRetry {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceRetry.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Twice the largest memtables. With less, a restart could not flush either. */
    private static final long SUFFICIENT_FREE_BYTES = 512L << 20;

    @FunctionalInterface
    interface Write {
        void run() throws IOException, RocksDBException;
    }

    private final String directory;
    private final LongSupplier freeBytes;
    private final Duration timeout;
    private volatile boolean cancelled;

    DiskSpaceRetry(String directory) {
        this(directory, new File(directory)::getUsableSpace, TIMEOUT);
    }

    /** {@code timeout} limits only the time for which a write fails although {@code freeBytes} shows enough space. */
    DiskSpaceRetry(String directory, LongSupplier freeBytes, Duration timeout) {
        this.directory = directory;
        this.freeBytes = freeBytes;
        this.timeout = timeout;
    }

    /** After a flush runs out of space, RocksDB rejects whole batches until it has found space and flushed again. */
    void writeWhenSpaceAllows(Write write) {
        Duration waitedWithSpace = Duration.ZERO;
        for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
            try {
                write.run();
                return;
            } catch (IOException | RocksDBException e) {
                if (!isDiskFull(e) || cancelled || waitedWithSpace.compareTo(timeout) >= 0) {
                    throw new StoreException("cannot write to the store in " + directory, e);
                }
                if (isFirstAttempt) {
                    LOG.warn("apply waits for disk space: {}", e.getMessage());
                }
                waitedWithSpace = freeBytes.getAsLong() < SUFFICIENT_FREE_BYTES
                        ? Duration.ZERO
                        : waitedWithSpace.plus(POLL_INTERVAL);
                Threads.sleepUninterruptibly(POLL_INTERVAL);
            }
        }
    }

    /** Thread-safe. */
    void cancelWaits() {
        cancelled = true;
    }

    static boolean isDiskFull(Throwable failure) {
        return failure instanceof RocksDBException e
                ? e.getStatus() != null && e.getStatus().getSubCode() == Status.SubCode.NoSpace
                : String.valueOf(failure.getMessage()).contains("No space left on device");
    }
}
