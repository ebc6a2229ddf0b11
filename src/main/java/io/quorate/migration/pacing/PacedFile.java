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

/** A new file that reaches the disk in small steps, so that its writeback never delays a log fsync for long. */
public final class PacedFile implements Closeable {

    /** Only a garbage collection frees a direct buffer, so they are reused. */
    private static final Queue<ByteBuffer> IDLE_BUFFERS = new ConcurrentLinkedQueue<>();

    private final Path path;
    private final FileChannel channel;
    private final Writeback writeback;
    private final ByteBuffer buffer;
    private CompletableFuture<?> lastWriteback = CompletableFuture.completedFuture(true);
    private long writtenBytes;
    private boolean closed;

    /** Creates the file, replacing the output of an interrupted attempt. */
    public PacedFile(Path path) throws IOException {
        this.path = path;
        Files.deleteIfExists(path);
        channel = FileChannel.open(path, CREATE_NEW, WRITE);
        writeback = new Writeback(path);
        buffer = Objects.requireNonNullElseGet(
                IDLE_BUFFERS.poll(), () -> ByteBuffer.allocateDirect(WritebackQueue.RANGE_BYTES));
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
                lastWriteback =
                        WritebackQueue.submitRange(writeback, writtenBytes - buffer.capacity(), buffer.capacity());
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

    private void writeBuffer() throws IOException {
        buffer.flip();
        while (buffer.hasRemaining()) {
            writtenBytes += channel.write(buffer);
        }
        buffer.clear();
    }
}
