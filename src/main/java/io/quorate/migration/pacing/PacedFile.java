package io.quorate.migration.pacing;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.quorate.platform.Writeback;
import io.quorate.store.sst.OutputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntSupplier;

/** A new file that reaches the disk in small steps, so that its writeback never delays a log fsync for long.
 * It has a temporary name until it is complete, so a file with its final name never changes. */
public final class PacedFile implements OutputFile {

    private static final String TEMPORARY_PREFIX = "partial-";

    /** Only a garbage collection frees a direct buffer, so they are reused. */
    private static final Queue<ByteBuffer> IDLE_BUFFERS = new ConcurrentLinkedQueue<>();

    private final Path path;
    private final Path temporaryPath;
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
        temporaryPath = path.resolveSibling(TEMPORARY_PREFIX + path.getFileName());
        Files.deleteIfExists(temporaryPath);
        channel = FileChannel.open(temporaryPath, CREATE_NEW, WRITE);
        writeback = new Writeback(temporaryPath);
        buffer = Objects.requireNonNullElseGet(
                IDLE_BUFFERS.poll(), () -> ByteBuffer.allocateDirect(WritebackQueue.MIN_RANGE_BYTES));
    }

    public static boolean isIncomplete(Path file) {
        return String.valueOf(file.getFileName()).startsWith(TEMPORARY_PREFIX);
    }

    @Override
    public Path getPath() {
        return path;
    }

    @Override
    public long getSize() {
        return writtenBytes + buffer.position();
    }

    @Override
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

    @Override
    public void sync() throws IOException {
        writeBuffer();
        lastWriteback.join();
        channel.force(false);
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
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
