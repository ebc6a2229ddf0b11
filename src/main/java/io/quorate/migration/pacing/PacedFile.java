package io.quorate.migration.pacing;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.quorate.platform.Writeback;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntSupplier;

/** A new file that reaches the disk in small steps, so that its writeback never delays a log fsync for long. */
public final class PacedFile implements Closeable {

    /** Only a garbage collection frees a direct buffer, so they are reused. */
    private static final Queue<ByteBuffer> IDLE_BUFFERS = new ConcurrentLinkedQueue<>();

    private final Path path;
    private final FileChannel channel;
    private final Writeback writeback;
    private final ByteBuffer buffer;
    private final IntSupplier rangeBytes;
    private CompletableFuture<?> lastWriteback = CompletableFuture.completedFuture(true);
    private long writtenBytes;
    private long submittedBytes;
    private boolean closed;

    PacedFile(Path path, IntSupplier rangeBytes) throws IOException {
        this.rangeBytes = rangeBytes;
        this.path = path;
        Files.deleteIfExists(path);
        channel = FileChannel.open(path, CREATE_NEW, WRITE);
        writeback = new Writeback(path);
        buffer = Objects.requireNonNullElseGet(
                IDLE_BUFFERS.poll(), () -> ByteBuffer.allocateDirect(WritebackQueue.MIN_RANGE_BYTES));
    }

    public Path getPath() {
        return path;
    }

    public long getSize() {
        return writtenBytes + buffer.position();
    }

    public void write(ByteBuffer source) throws IOException {
        while (source.hasRemaining()) {
            int count = Math.min(source.remaining(), buffer.remaining());
            buffer.put(source.slice(source.position(), count));
            source.position(source.position() + count);
            if (!buffer.hasRemaining()) {
                writeBuffer();
                submitFullRange();
            }
        }
    }

    /** Makes the contents durable. */
    public void sync() throws IOException {
        writeBuffer();
        lastWriteback.join();
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        if (!closed) {
            closed = true;
            IDLE_BUFFERS.add(buffer.clear());
            var _ = lastWriteback.whenComplete((_, _) -> writeback.close());
            channel.close();
        }
    }

    private void submitFullRange() {
        int length = (int) (writtenBytes - submittedBytes);
        if (length >= rangeBytes.getAsInt()) {
            lastWriteback = WritebackQueue.submitRange(writeback, submittedBytes, length);
            submittedBytes = writtenBytes;
        }
    }

    private void writeBuffer() throws IOException {
        buffer.flip();
        while (buffer.hasRemaining()) {
            writtenBytes += channel.write(buffer);
        }
        buffer.clear();
    }
}
