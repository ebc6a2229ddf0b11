package io.quorate.node.sql;

import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.server.MemoryPool;
import io.quorate.node.disk.DiskMeter;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a result set that the client reads with COM_STMT_FETCH. They are copied at execution, to an unlinked
 * temporary file if there are many, so an open cursor holds no thread or snapshot. All rows are added before any is
 * fetched.
 */
final class Cursor implements AutoCloseable {
    private static final int MAX_BUFFER_BYTES = 16 << 10;
    /** The capacity to which the buffer can grow, and the buffer for reading the file. */
    private static final int RESERVED_BYTES = 2 * MAX_BUFFER_BYTES + (8 << 10);

    private static final long MAX_FILE_BYTES = 1L << 30;
    private static final int MAX_FETCH_BYTES = 1 << 20;
    private static final int ROW_COPY_COUNT = 3;

    private final MemoryPool memory;
    private final LongSupplier availableFileBytes;
    private final ByteWriter buffer = new ByteWriter();
    private @Nullable FileChannel file;
    private @Nullable DataInputStream input;
    private long remainingRowCount;
    private int nextRowLength = -1;

    /** Reserves memory until {@link #close}, or throws error 1041. */
    Cursor(MemoryPool memory) {
        this(memory, DiskMeter::measureTemporarySpace);
    }

    /** {@code availableFileBytes} measures by how much the temporary file may grow. */
    Cursor(MemoryPool memory, LongSupplier availableFileBytes) {
        this.availableFileBytes = availableFileBytes;
        memory.reserveMemory(RESERVED_BYTES);
        this.memory = memory;
    }

    void addRow(byte[] payload) {
        buffer.writeInt(payload.length);
        remainingRowCount++;
        try {
            if (buffer.length() + payload.length > MAX_BUFFER_BYTES) {
                flushBuffer(payload);
            } else {
                buffer.writeBytes(payload);
            }
        } catch (IOException e) {
            throw createFileError(e);
        }
    }

    boolean isExhausted() {
        return remainingRowCount == 0;
    }

    /** Writes up to {@code maxRowCount} rows, and returns their number, which is lower if they fill a part of a response. */
    long fetchRows(PacketWriter out, long maxRowCount) {
        try {
            if (input == null) {
                InputStream head = file == null
                        ? InputStream.nullInputStream()
                        : new BufferedInputStream(Channels.newInputStream(file.position(0)));
                input = new DataInputStream(
                        new SequenceInputStream(head, new ByteArrayInputStream(buffer.array(), 0, buffer.length())));
            }
            long count = 0;
            for (; count < maxRowCount && !isExhausted() && out.getLength() < MAX_FETCH_BYTES; count++) {
                copyRow(input, out);
                remainingRowCount--;
            }
            return count;
        } catch (IOException e) {
            throw createFileError(e);
        }
    }

    @Override
    public void close() {
        memory.releaseMemory(RESERVED_BYTES);
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw createFileError(e);
        }
    }

    /** Throws error 1041 if there is no memory for a large row, which then stays the next one. */
    private void copyRow(DataInputStream rows, PacketWriter out) throws IOException {
        if (nextRowLength < 0) {
            nextRowLength = rows.readInt();
        }
        int reservedBytes = nextRowLength > MAX_FETCH_BYTES ? ROW_COPY_COUNT * nextRowLength : 0;
        memory.reserveMemory(reservedBytes);
        try {
            byte[] row = new byte[nextRowLength];
            rows.readFully(row);
            out.beginPacket().writeBytes(row).endPacket();
            nextRowLength = -1;
        } finally {
            memory.releaseMemory(reservedBytes);
        }
    }

    /** Moves the buffer, followed by {@code payload}, to the file. */
    private void flushBuffer(byte[] payload) throws IOException {
        if (file == null) {
            file = FileChannel.open(
                    Files.createTempFile("quorate-cursor-", ".tmp"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        }
        if (file.position() + buffer.length() + payload.length > MAX_FILE_BYTES) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "The cursor's result exceeds limit=%d bytes; stream the result without a cursor"
                            .formatted(MAX_FILE_BYTES));
        }
        if (buffer.length() + payload.length > availableFileBytes.getAsLong()) {
            throw new SqlException(
                    ErrorCode.DISK_FULL,
                    "Disk full: the temporary directory has no space for the cursor's result; close other cursors, or stream the result without a cursor");
        }
        OutputStream output = Channels.newOutputStream(file);
        output.write(buffer.array(), 0, buffer.length());
        // The JDK copies each write to a direct buffer, which the thread then keeps.
        for (int offset = 0; offset < payload.length; offset += MAX_BUFFER_BYTES) {
            output.write(payload, offset, Math.min(MAX_BUFFER_BYTES, payload.length - offset));
        }
        buffer.reset();
    }

    private static SqlException createFileError(IOException cause) {
        return new SqlException(ErrorCode.STORAGE_ERROR, "Cannot use the cursor's temporary file: " + cause, cause);
    }
}
