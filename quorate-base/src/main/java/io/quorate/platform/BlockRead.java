package io.quorate.platform;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One call of {@link BlockReader#startRead}. Its callback runs once, and a later outcome is ignored. Not thread-safe. */
final class BlockRead {
    private static final Logger LOG = LoggerFactory.getLogger(BlockRead.class);

    final BlockFile file;
    final long offset;
    final int length;
    final long startNanos;
    private final BlockReader.Callback callback;
    private boolean isComplete;

    BlockRead(BlockFile file, long offset, int length, BlockReader.Callback callback, long startNanos) {
        this.file = file;
        this.offset = offset;
        this.length = length;
        this.callback = callback;
        this.startNanos = startNanos;
    }

    boolean isComplete() {
        return isComplete;
    }

    void checkRange() throws IOException {
        if (offset < 0 || length <= 0 || length > BlockReader.MAX_READ_BYTES) {
            throw createFailure("expected offset >= 0 and a length of 1 to " + BlockReader.MAX_READ_BYTES);
        }
    }

    IOException createFailure(String reason) {
        return new IOException("cannot read %s: offset=%d, length=%d: %s".formatted(file, offset, length, reason));
    }

    void deliverBytes(MemorySegment bytes) {
        if (!isComplete) {
            isComplete = true;
            try {
                callback.handleBytes(bytes);
            } catch (RuntimeException e) {
                logCallbackFailure(e);
            }
        }
    }

    void deliverFailure(BlockReadStatistics.Failure cause, IOException failure) {
        if (!isComplete) {
            isComplete = true;
            BlockReadStatistics.countFailure(cause);
            try {
                callback.handleFailure(failure);
            } catch (RuntimeException e) {
                logCallbackFailure(e);
            }
        }
    }

    /** The other reads of the batch must still complete. */
    private void logCallbackFailure(RuntimeException failure) {
        LOG.error("the callback of a read failed: file={}, offset={}, length={}", file, offset, length, failure);
    }
}
