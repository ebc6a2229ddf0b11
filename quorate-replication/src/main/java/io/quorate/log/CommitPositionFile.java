package io.quorate.log;

import io.quorate.base.OperationException;
import io.quorate.base.PeriodicTask;
import io.quorate.replication.LogPosition;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last committed position across a restart, so that a recovery knows which entries keep their GTIDs. An older
 * position is as valid as the last, so the file is written by its own thread, and never fsynced.
 */
final class CommitPositionFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CommitPositionFile.class);
    private static final String FILE_NAME = "commit-position";
    private static final int POSITION_BYTES = 2 * Long.BYTES;
    private static final int FILE_BYTES = POSITION_BYTES + Integer.BYTES;
    private static final Duration MIN_WRITE_INTERVAL = Duration.ofMillis(10);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

    private final Path path;
    private volatile @Nullable PeriodicTask task;
    private volatile LogPosition position = LogPosition.ORIGIN;
    private volatile boolean isWriteRequested;
    private volatile boolean closed;

    /** Confined to the thread of {@link #task}. */
    private LogPosition writtenPosition = LogPosition.ORIGIN;

    CommitPositionFile(Path directory) {
        path = directory.resolve(FILE_NAME);
    }

    /** Returns {@link LogPosition#ORIGIN} if the file is missing or damaged. */
    static LogPosition readPosition(Path directory) {
        Path path = directory.resolve(FILE_NAME);
        try {
            if (Files.exists(path) && Files.size(path) == FILE_BYTES) {
                byte[] bytes = Files.readAllBytes(path);
                ByteBuffer content = ByteBuffer.wrap(bytes);
                if (content.getInt(POSITION_BYTES) == computeChecksum(bytes)) {
                    return new LogPosition(content.getLong(), content.getLong());
                }
            }
        } catch (IOException e) {
            LOG.warn("cannot read {}: {}", path, e.toString());
        }
        return LogPosition.ORIGIN;
    }

    /** Does not block. Only one thread calls it. */
    void recordPosition(LogPosition newPosition) {
        position = newPosition;
        if (!isWriteRequested && !closed) {
            isWriteRequested = true;
            PeriodicTask started = task;
            if (started == null) {
                task = PeriodicTask.start("save the commit position", RETRY_INTERVAL, this::writeChangedPosition);
            } else {
                started.requestRun();
            }
        }
    }

    private void writeChangedPosition() {
        isWriteRequested = false;
        LogPosition current = position;
        if (closed || current.equals(writtenPosition)) {
            return;
        }
        ByteBuffer content =
                ByteBuffer.allocate(FILE_BYTES).putLong(current.epoch()).putLong(current.index());
        content.putInt(computeChecksum(content.array()));
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.write(content.array());
            writtenPosition = current;
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot write " + path, e);
        } finally {
            LockSupport.parkNanos(MIN_WRITE_INTERVAL.toNanos());
        }
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, POSITION_BYTES);
        return (int) checksum.getValue();
    }

    @Override
    public void close() {
        closed = true;
        PeriodicTask started = task;
        if (started != null) {
            started.close();
        }
    }
}
