package io.quorate.node.sql;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A queue of bytes in a temporary file, which exists only while the queue has any. Not thread-safe. */
final class SpillFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SpillFile.class);

    private final LongSupplier availableBytes;
    private @Nullable FileChannel file;
    private long readPosition;
    private long writePosition;

    /** {@code availableBytes} measures by how much the file may grow. */
    SpillFile(LongSupplier availableBytes) {
        this.availableBytes = availableBytes;
    }

    boolean isEmpty() {
        return readPosition == writePosition;
    }

    /** Appends {@code bytes} from {@code offset} on, or returns false and leaves the queue unchanged. */
    boolean tryAppend(byte[] bytes, int offset) {
        if (bytes.length - offset > availableBytes.getAsLong()) {
            return false;
        }
        try {
            if (file == null) {
                file = FileChannel.open(
                        Files.createTempFile("quorate-response-", ".tmp"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            long position = writePosition;
            for (int start = offset; start < bytes.length; ) {
                // The channel copies each write into a direct buffer of its size.
                int length = Math.min(bytes.length - start, ResponseWriter.PART_BYTES);
                int writtenCount = file.write(ByteBuffer.wrap(bytes, start, length), position);
                start += writtenCount;
                position += writtenCount;
            }
            writePosition = position;
            return true;
        } catch (IOException e) {
            LOG.debug("cannot write a response to a temporary file", e);
            return false;
        }
    }

    /** Returns the first bytes, at most {@code maxByteCount}, of a queue that is not empty. */
    byte[] removeBytes(int maxByteCount) {
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(maxByteCount, writePosition - readPosition));
        try {
            while (buffer.hasRemaining()) {
                if (requireNonNull(file).read(buffer, readPosition + buffer.position()) < 0) {
                    throw new EOFException("the file ends before position=" + writePosition);
                }
            }
        } catch (IOException e) {
            throw new SqlException(ErrorCode.STORAGE_ERROR, "Cannot read the response's temporary file: " + e, e);
        }
        readPosition += buffer.capacity();
        if (isEmpty()) {
            close();
        }
        return buffer.array();
    }

    /** Empties the queue and deletes the file. */
    @Override
    public void close() {
        readPosition = 0;
        writePosition = 0;
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            LOG.debug("cannot close a temporary file", e);
        } finally {
            file = null;
        }
    }
}
